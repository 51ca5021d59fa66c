# Independent tests during release 0.6.0

All testers are models, and wrote none of the code that they tested. Each fixed find has a file in bugs/, and each open one a row in docs/known-issues.md.

## On 0.5.0

| Area | Checked without a find | Finds |
| --- | --- | --- |
| Combined features | 696 random jobs under 228 faults, against a separate reference | 5, all without a fault; fixed |
| Clients and connectors | About 1,100 queries and jobs, against DuckDB and samtools | 10; conflicting read groups remain |
| The operator's tools | 223 submissions with restores, self-repairs and kills; 7 upgrades | 9; a read-only directory, the saving of retained data and a restored local store's ETags remain |

## On the fixes

Every group but the coordinators' and the branches' had introduced regressions, mostly because a stricter rule met an ordinary case. Most were fixed by their finder, and those repairs have had no further tester.

## On cfceca99, after the changes for speed

| Area | Checked without a find | Finds |
| --- | --- | --- |
| The core, with a history checker | 132 jobs under 72 faults; nights of 234,000 partitions and of 2,000 branches; about 200 unusual jobs | 4, of which 2 were regressions; fixed. The worst [stopped the cluster](bugs/output-name-length-ends-every-tenure.md) for an output name of 34 characters. |
| Clients and connectors | About 3,600 queries against PostgreSQL; 300 Parquet schemas; conversions against samtools and bcftools | 9 more, none of which needs a fault; fixed |
| The operator's tools | 80 random programs across an upgrade; 61 submissions under restores and kills; about 45 cached nights | 7, of which 2 were regressions; fixed, except one form of a cut reply |

Testers of these and the other fixes then found 19 more: 3 in Python, 2 in reuse, 8 in SQL, 2 with blocked mounts, 3 with cut replies, and a stall on nearly full disks. Most were regressions or incomplete fixes. A tester of their repairs found 6 more, all in what a batch function's modules send.

## Fixes left to try

- **An outage without a trace excludes the last branches** if checkpoints or finished outputs cover the stage in all others. `ExclusionRule.findRepeatableTask` could rerun a covered task whose inputs are available, which the check `no_rollback` must then allow.
- **Ties of `round(avg(x)::DOUBLE)`** round away from zero, a regression. The fix of `round(avg(x))` stays, since that query is more common.
- **Stray quotes in TSV** around a line with `""`, and the order of expressions over formatted text.
- **A module's helper or block** that fails before it changes a library is skipped. Three rounds of tests have each found new cases in the analysis that decides this, so it needs one rule instead of further cases.
- **Damaged entries of several scatters** stalled a job on nearly full disks in 2 of 2 nights, against 0 of 3 on cfceca99 and 1 of 2 on 0.5.0. The damage was random, so a regression is possible and not shown.

## Leads, from reading unless stated

- A lone job that makes the scheduler throw restarts the leader until a second job exists (seen).
- After a pause of all coordinators a finished task ran again, in the checker's seed 15004 with `--faults coordinator_pause` (seen once).
- A defective branch with a task of 17 s was not excluded within 150 s under a fault every 8 s (seen twice).
- A cache save that hangs would be reported as `running`. A cache's `dependencies/` are deleted only with the cache. An entry that `--rerun` has superseded stays the newest if its branch is not saved again.
- After a split of the fleet, the kept side is not compared again if it loses the store.
- A branch name of 200 non-ASCII characters is refused once the branch has an output (seen).
- `Pool.terminate()` cancels the jobs of the pool's children. A batch function does not see `tqdm.pandas()` or pandas' accessors, and its job fails (seen).
- 0.5.0 read a Parquet file with a damaged `ARROW:schema`, and a part of `COPY` without a header with values such as `DP=3;AF=1`; both are now refused (seen).
- A retried `token revoke` or `cache delete` could hit a replacement.
- A silent connection of `CompleteMultipartUpload` can hold a job for minutes as `running` (seen once). An empty reply to `DeleteObjects` hides its errors.
- A worker's JVM crashed once in the JIT compiler under many SQL jobs; 1,140 further queries did not repeat it.

Two leads were examined and are no bugs. `CapacityCheck` rightly fails a job on small workers even if its heavy commands are all cached, because only a worker that could run a command may confirm its hits
(`CachedBranchesTest.failsWithTheRemedyIfNoWorkerCouldRunACachedCommand`). `readCsv` uses `allowBadRecords` only to choose its splits, which changes the plan digest (`StageEditTest.allowingBadRecordsChangesThePlanDigestOfReadCsv`).
