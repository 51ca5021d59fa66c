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

## Fixes left to try

- **`readTsv` of a part of `COPY`** reads `.` as null. The manifest could mark such parts.
- **`generate_series`** gives `INTEGER`, as PostgreSQL does, so a product that is not a dividend of `%` overflows where 0.5.0 succeeded.

## Leads, from reading unless stated

- `CapacityCheck` fails a job on small workers even if its heavy commands are all cached. That is confirmed, and right: only a worker that could run a command may confirm its hits or spot-check them, so the job would otherwise wait 30 minutes and then fail with the same message (`CachedBranchesTest.failsWithTheRemedyIfNoWorkerCouldRunACachedCommand`).
- `readCsv` depends on `allowBadRecords`, which is only partly in its identity. That is not confirmed: the format uses it only to choose its splits, which changes the plan digest (`StageEditTest.allowingBadRecordsChangesThePlanDigestOfReadCsv`), and the scheduler compares the job's count of rejected records with its current limit.
- A `define` that takes its whole worker down is planned again without limit.
- `sys.path.insert(0, dirname(__file__))` on a shared volume may import the client's live files. Python's `read_parquet(Path("run[1]/a.parquet"))` takes the path for a glob.
- `JobUpgrader` skips a job whose earlier output was found; deleting that output could mix old and new records. A retried `token revoke` or `cache delete` could hit a replacement.
- One lasting error in the garbage collector stops every cache's expiry. One refused copy disables copy checksums for its process.
- `read_csv` joins the lines of an unquoted TSV file between stray quotes. `--format json` repeats a key for equal column names. Parquet durations of different units merge.
- A worker's JVM crashed once in the JIT compiler under many SQL jobs; 1,140 further queries did not repeat it.
