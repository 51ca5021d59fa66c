# Checking the promises from outside

## Problem

The modules' tests and the simulator passed, but they were written with the code and share its assumptions. The checker was written
from the design, the user documentation and the Protocol Buffers schemas. Before its checks were committed, the only product code that
was read for it was the stand-in's fault endpoint, the launcher and the choice of partition counts. [docs/reference/guarantees.md](../docs/reference/guarantees.md)
describes it, and has the latest results.

## Bugs found

Measured at commit `63fffbf`: 377 runs on one machine with 40 s of faults each, of which 48 failed. Three more runs were stuck in the
ways of bugs 5 and 12 when their machines were stopped. The 12 runs on nine machines passed. A seed repeats the choices but not the
timing. Bugs 1 and 2 were first seen in earlier runs, at `cb2e0d0`.

| # | Violation | Cause | Seeds | Fix |
| --- | --- | --- | --- | --- |
| 1 | A stalled job was `running` after each failover. | The new leader reported no stall while it waited for workers to register. | 13, 18 | `cf6fc0c` |
| 2 | Status 500, which clients do not repeat, while the leader's disk was full. | Jars are spooled to that disk. | 34, 51, 62 | `f618cc8` |
| 3 | **A completed output had wrong bytes.** With truncation instead, a valid job failed at its commit. | A part file was verified once, and read again for each retry of its upload. Damage during a store outage got a fresh CRC32C. | 163; 50, 227 | `07b1746` |
| 4 | **No leader, permanently**, after two members restarted with outdated disks. | They elected one of themselves. The third had a higher commit index, so it never followed, and the next fault ended the quorum. | 184, 247, 312 | `07b1746` |
| 5 | A member never started again after its disk was full. On two members, that ended the quorum. | A failed write left Ratis's `raft-meta.conf` unreadable. | 176, 303, 357 | `07b1746` |
| 6 | A restarted member stayed unreachable. | The leader's Ratis proxy for it was in the state `EXCEPTION`, and never recreated. | 89 | `07b1746` |
| 7 | **An acknowledged job got 404**, or was absent from the list. | With the store unreachable, a recovered group answered reads from its empty state. | 45, 135, 263, 282 | `07b1746` |
| 8 | A job that was reported failed, cancelled or completed ran again; a listed job id vanished. | Replies showed records that were not yet in the decision log, and a recovery dropped them. | 50, 147, 171, 220 | `07b1746` |
| 9 | A worker exited when a restore was cancelled. | Closing an S3 stream on an interrupted thread throws an unchecked exception. | 13, 23 | `07b1746` |
| 10 | A checkpoint went from `saved` to `pending` in the final report. | That report was built before a concurrent record was applied. | 5, 45, 269 | `07b1746` |
| 11 | A report listed only some stages while no scheduler ran. | It was copied from the accounting record. | 56, 75, 90 | `07b1746` |
| 12 | **No leader, permanently**, after the coordinators' disks were full for 3 s. | A member whose Raft log had failed was never restarted. | 214, 375 | `fc9f1c2` |
| 13 | A joining member whose disk was full for 3 s never joined. | The same, with a reconfiguration that never ended. | 290 | `fc9f1c2` |
| 14 | `coordinator recover` did not reach running members. | A group with a Raft leader that never became ready did not look for the new epoch. | 312 | `fc9f1c2` |

Nearly all needed two faults at once, and several appeared in fewer than 1 run in 100. The first 45 runs found only bugs 1 and 2.
Kills, partitions and power loss alone found only bugs 1 and 9: the others needed a damaged, full or outdated disk, a recovery or a
store outage, or were races.

## The repeat

At `16b7244`, 5 of 200 runs on one machine and 1 of 12 on nine machines failed. Of the bugs above, 12 to 14 were still unfixed; no run
ended without a leader. [bugs.md](bugs.md) has the causes that were found later. The histories of seeds 39 and 100 were not kept, so
the causes of bugs 16 and 17 are inferred.

| # | Violation | Seeds | First guess | Fix |
| --- | --- | --- | --- | --- |
| 15 | A final report shows a checkpoint as `saved` that the decision log lacks. | 9, 124, 1005; also 45 in a separate run | The fix of bug 10: it did not occur before. | `8a1021d` |
| 16 | A finished task ran again in a run that killed only coordinators. | 39 | Unknown. | `8a1021d` |
| 17 | A member stayed unreachable. | 100 | Unknown; bugs 5, 6 and 12 have this symptom. | `fc9f1c2` |
| 18 | A repaired checkpoint is not counted in the report. | 200 | A counter that was lost in a failover. | `8a1021d` |
| 19 | Checkpoint objects of a job that a recovery had dropped stayed in the store. | 100, at the first build with self-repair | | `7dbc24b` |

## After self-repair, standby connections and divided joins

No run failed, and no check had to change.

| Commit | Runs | Seeds |
| --- | --- | --- |
| `8507e87` | 22 on an overloaded machine | Ten that had failed, and 12 others |
| `24cce58` | 47 on the same machine | From 3001 to 3048 |
| `bd388bb` | 387 on 8-core machines (3,942 completed jobs, 481,015 API calls), and 16 on nine machines | The 36 that had failed, and 351 from 2001 to 2393 |

- With no failure in 387 independent runs, the failure rate per run is below 0.8% at 95% confidence. It was 13% at `63fffbf` and
  2.5% at `16b7244`. A seed that passes now is weak evidence for its fix, because the timing differs; the regression tests are the
  stronger evidence.
- Only 18 of those runs killed nothing but coordinators, which is the condition of the check that found bug 16.
- The new job `skewed_join` puts two thirds of the left rows under one key, so the join has 10 tasks for 7 left partitions. It indexes
  the results and hashes their order per right row. 991 such jobs completed at `bd388bb`. Seeds below 2000 do not run it, so that the
  seeds of earlier bugs keep their jobs.

## After stage inventories and delayed acknowledgements

At `8b6cfaa`, 1 of 208 runs failed: the 36 seeds of earlier violations, 4001 to 4140, and 5001 to 5032 with only coordinator kills. No check had to change.

| # | Violation | Cause | Seeds | Fix |
| --- | --- | --- | --- | --- |
| 20 | **No serving leader, permanently**, after two leaders were paused in turn. | As the first resumed, Ratis threw `available = -1 < 0` in `PendingRequests`, and never completed that request. `Leader.close` waited for it, so the member started no tenure when it was elected again. | 4053 | `b21860c` |

- The code was the same at `bd388bb`, where 403 runs missed the bug. This time the load average was about 100 on 22 cores, which
  may make the race more likely.
- Self-repair restarted the member's Raft server once, which did not release the waiting thread, and then did nothing more.
- `output_visibility` and `cancellations` failed too, but only because no leader reported the jobs' final states.
- The cause was inferred from logs, and a seed does not repeat a race. So the fix was tested with a temporary mutant of `RaftMember`
  in which no unsuccessful Raft reply ever completes, under `--faults former_leader` with seeds 6001 to 6003. At `8b6cfaa` all three
  runs failed like seed 4053: no leader answered, and the former leaders never logged `stopped leading`. At `b21860c` all three passed.
- `RaftRepliesTest` covers the wait, but not its use in `RaftMember`.
- Only seeds with remainder 19 modulo 20 select nothing but coordinator kills. `--faults coordinator_kill` added 32 such runs.
- Workers use TLS between each other unless the seed is a multiple of 3 and the run has no `network_partition`.

At `b21860c`, 32 runs with the faults of seed 4053 passed. The full set then ran at a load average of about 150, and was stopped for
these fixes after 174 runs, of which two failed. Each fix has a test that fails without it.

| # | Violation | Cause | Seeds | Fix |
| --- | --- | --- | --- | --- |
| 21 | A coordinator exited without a disk fault. | A deadlock in Ratis between closing the log and evicting its cache. | 90 | `RaftShutdown` |
| 22 | A completed job reported a wall time of 0. | A recovery restored records from a leader whose clock had been ahead. | 4291 | `cb8636a` |

At `cb8636a` no run failed ([docs/reference/guarantees.md](../docs/reference/guarantees.md#results)). Three new bugs in the 414 runs before, after 403 clean
ones, suggest that more remain at about that rate, and that an overloaded machine finds them sooner.

On nine machines, two members restarted their Raft servers 7 to 8 s after a start, while a new leader's first entries were arriving.
Both rejoined. Self-repair may be too quick on a machine that is short of CPU time.

## Five more configurations

The checker had never run five coordinators, multipart uploads, wide jobs, nested output paths or a directory store, and had no check
of job states during a store outage. Seeds from 6000 to 10999 now select them; 6001 to 6003 above had the default configuration.
**None of 281 runs failed.** They used three builds up to `d2fcc4e`, on 22 cores at a load average of up to 125, and all but one had
40 s of faults.

| Seeds | Runs | Completed jobs | Also measured |
| --- | --- | --- | --- |
| Five coordinators | 59 | 418 | 39 losses of two to four disks at once; 101 store outages |
| Multipart uploads | 60 | 685 | 534 uploads created, 198 of them for checkpoints; 82 aborts |
| Wide jobs | 41 | 839, of which 41 wide | 223,475 rebuilt and 32,647 restored partitions |
| Nested paths | 35 | 263 | 62 store outages |
| Directory store | 47 | 514 | 1,151 restored partitions |
| Those of earlier violations | 39 | 384 | 14 store outages |

Each of five mutants was detected with its first seed: that of `store_outages`; temporary ones that abort no multipart upload
(`cleanup`, seed 7001) and reserve only equal paths (`output_reservation`, 9001); and those of `cleanup` and `no_rollback` with a
directory store (10001).

- **Small files do not make a wide job.** By the planner's formula, the limit of 250,000 files gives about 1,400 tasks. A sparse file
  of 1.6 TB, with an input format that reads nothing, gives 7,000.
- **The first six wide runs with logging never reached the limit on deleted copies.** Their jobs ended right after the checkpoint that
  made the copies obsolete. Two slow last stages gave 1 run in 9. In the others, workers had probably evicted most copies: a one-row partition of a shuffle
  with 16,384 buckets takes 132 KiB. A disk budget of 2 GiB gave 6 in 8, which were all the runs without `checkpoint-all`.
- Their faults mostly ended before the last wide stage, so they now start at a random point of the job.
- The peak rate was 690 to 2,700 completions per second, and once 3,230, which activated the batching of copy commands. Paced
  messages had up to 175 KB, far below the 10 MB that the leader sends without a delay.
- With four wide runs among seven, a wide job ended up to 93 s after the last fault, of the 120 s allowed. Do not start more at once.
- The checks had a wrong name for the request that completes a multipart upload. No earlier run had sent one.
- The documentation gives no time for detecting a store outage. The 5 s of `store_outages` come from the leader's probe, which takes 3.5 s.

## Division, pipes and faults of job code

Seeds from 11000 add these. All runs had 25 s of faults, six at a time on a shared 32-core machine. No failed seed was run again.

| Commit | Seeds | Passed | Only decreasing times | Other violations | Incomplete |
| --- | --- | --- | --- | --- | --- |
| `3e3a2eb` | 11900 to 11905 | 2 | 4 | 0 | 0 |
| `3e3a2eb` | 42 from 11001, then stopped for the fix of bug 25 | 7 | 18 | 9 | 8 |
| `6c1f402` | 11101 to 11200 | 22 | 72 | 6 | 0 |
| `372ea4f` | 11202, 11219, 11239 | 3 | 0 | 0 | 0 |

The machine ran out of threads for some seconds, which caused the incomplete runs and the violations of seeds 11020 and 11021.

| # | Violation | Cause, inferred from the histories | Seeds | Fix |
| --- | --- | --- | --- | --- |
| 23 | The wall time fell from `committing` to `completed`. | Live reports kept counting while the final one was replicated. | 49 of the 100 | `9f6e357` |
| 24 | The compute time fell at a failover. | Replies were up to 1 s ahead of the replicated accounting. | 49 of the 100 | `9f6e357` |
| 25 | **Completed outputs had wrong bytes.** That of 11035 lacked a range of about 450 input rows. | A head kept its fetched pieces after a later split. | 11003, 11016, 11022, 11032, 11035 | `5123584` |
| 26 | **Completed outputs had a damaged row**, or a valid job failed with invalid UTF-8. | A `pipe`'s stdout file has no checksum. | 11181; 11011, 11158 | `5a93345` |
| 27 | A job under `checkpoint-all` never ended. | An upload was retried forever on the worker with a wrong secret. | 11003, 11138, 11163 | `372ea4f` |
| 28 | One crash failed a job. | A worker without the program had used up two of the task's three failures. | 11036 | `34a9f3d` |
| 29 | A hanging command got no second attempt, and a crashing job beside it never ended. | Retries waited for the worker with the fewest failures, whose slots hanging commands held, and isolated attempts waited behind them. | 11116, 11195, 11346 | In part: `50ab0ed`, `0209e00`. Runs with four or five hanging commands still failed. |
| 30 | Times fell after a recovery or an election among outdated disks. | Replies showed replicated accounting that was not in the decision log. | 9 of 48 at `5a93345`; 0 of 106 after the fix | `b2d4265` |
| 31 | A worker without the program failed jobs. | For 4 s it was the only worker; or it restarted, and counted as three. | 11371; 11116 | `e97ad9d`; `7043b05` |
| 32 | The compute time of a cancelled or failed job was too low. | It ended before the workers had reported to the new leader, or they had died. | 11341, 11374 | `34dcd5f` and `575ebc8` for live workers; [a stated limit](#lost-compute-time) for dead ones |

- The fix of bug 26 passes the output through a thread that computes checksums. One task piping 1 GiB through `cat` had a median of 232 MB/s
  (149 to 348) against 269 MB/s (202 to 371) before: 18 measurements each, alternating, at load averages above 100.
- A wrong guess for bug 31 was to fail no job below its minimum of workers: such a job gets no leases anyway.
- Bug 25 appeared in 5 of 34 complete runs before its fix, and in none of 100 after it.
- The reference runs on one slot, because a cold JVM can make even a fast function slow enough to divide: three `chain` and
  `skewed_join` jobs were.
- A job takes at most one injected crash, because the third failure of a task rightly fails it.
- The mutants of `checkpoint_reads`, `no_rollback` and `accounting` no longer matched the source. Their replacements were detected at `372ea4f`.

| Test changed since 0.1.0 | Verdict |
| --- | --- |
| `recoversByItselfWhenMostMembersCannotOpenTheirStorage` | **Weaker**: it restarted the members, instead of stopping the Raft servers of running ones. `7cdbb8c` tests both. |
| `orphanedManifestBlocksNoLaterJob` | One assertion less, that the cleanup deletes the orphan, which it no longer does by design. The rest is the same. |
| `MemberRepairTest.isEmptyFragment` | As strict: it ignores only the new timestamp. |
| `spreadsBroadcastOverConcurrentReaders` | Stricter: it counts the holder's copies. It now uses TLS instead of the loopback handshake. |
| The billing ratio of `RecoveryIT` | Stricter, 10 ms instead of 5%, but it no longer lets the job end before both workers have registered again. |
| `TRANSIENT_ERROR` of `RandomSchedule` | **Narrower**: a preemption skips the counting of worker faults and the quarantine. `c66df7b` draws store and worker faults again, which showed that one broken worker could complete the count that fails a job. |

## Review of changed tests

Every change to an existing test from `57a81ad` to `b21860c` was reviewed for strictness, as was `5d22cac`.

| Commit | Change | Verdict |
| --- | --- | --- |
| `5d22cac` | The test stops a member that has already terminated, before it sends requests. | As strict. |
| `8a1021d` | A precondition waits for the record of worker ids, instead of a count. | As strict. |
| `10750e9` | `ApiTest` delays the cleanup of its large jobs. | As strict: the eviction is documented, and the assertions are the same. |
| `fc9f1c2` | The test of self-recovery empties the vote file, because a damaged configuration file is now restored. | As strict. |
| `fc9f1c2` | A flipped bit in the configuration file must be repaired, instead of ending the process. | **Weaker**: its assertions also allowed a replacement or a recovery. `9c1e208` excludes both, and the test passes. |
| `24cc523`, `d5e2064` | Fake peers ignore heartbeats, and `leavesSilentLeader` uses a leader that sends none. | As strict. |
| `9c6e539` | The verification of a partition file moved to the helper that writes it. | Stricter. |
| `1cda1d2` | Azure's events have a status. | As strict: the four assertions remain. |
| `f0da7fd`, `b4a7187` | `ApiTest` and `OperatorsTest` are split, and `CheckpointDecisionTest` shares its setup. | As strict: compared method by method, every test keeps its parameters and assertions. |
| `8ad5876` | Both MinIO tests start the server through one class. | As strict. `SPOTLINE_MINIO` is no longer read, but `bin/test` requires `minio` on `PATH`. |
| `9b35f6d` | `ScriptedCluster` has more helper methods. | As strict. |
| `28689b1`, `9b35f6d` | The mutants of `output_bytes` and `failover` follow the changed code. | As strict: both inject the same defects. |

## Choices

| Question | Built | Not built, and why |
| --- | --- | --- |
| When was a checkpoint saved? | The checker decodes the decision log, and takes each entry's time from the store's request log. | Polling the API alone: it bounds the time from one side only. |
| Was a rerun a rollback? | Only if its worker process is younger than the checkpoint. | A grace period: a paused worker starts an old lease arbitrarily late. |
| Submitting without a JVM | `spotline submit` runs once against a mock, which keeps the graph. | A JVM per submission: about a CPU-second each. |
| Partitions | A namespace per node; a wrong neighbour entry drops packets silently, in one direction. | Proxies: every process has only one advertised address. |
| Reading outputs | Through a read-only mount of the store's own directory. | Through the bucket: the reads would use up fault rules. |
| JVM flags | `-XX:TieredStopAtLevel=1`: 50 CPU-seconds for a run, against 72 (measured once each). | |

## Wrong guesses in the checker

- Faults at fixed random intervals kept the cluster without a leader, so most of them hit nothing. Now 80% wait until the task logs
  have grown.
- The first comparison of two reads of an output depended on the order of files, and failed for `spotline get`.
- The check of checkpoint reports crashed on bug 11, instead of reporting it.
- One check is stricter than the documentation: it rejects status 500 even on a full disk (bug 2). The product was changed.

## Broken builds

`bin/check-promises mutants` replaces one class in a copy of the installation. At `63fffbf` each of the 19 checks detected its own
mutant: 18 with the first seed, and `checkpoint_reports` with the second.

At `bd388bb` the first pass detected 17. Both others were faults of the mutants:

- That of `submissions` replaced the first match of its text, which had become the branch for a repeated key. It now skips the wait
  for a new submission.
- That of `checkpoint_retention` never finished the training run for the AOT cache. Mutants now run without a cache.

The second pass detected all 19, each with the first seed.

At `8b6cfaa` the first pass detected all 19: `checkpoint_durability` and `checkpoint_retention` with the second seed, and the others
with the first. `failover` also detected a temporary mutant that drops only a registration's stage inventories, so the runs exercise them.

## Lost compute time

| Build | Seeds | Passed | Completed jobs | Divided jobs | Splits | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `b2d4265` | 11301 to 11400, and six that had failed | 102 of 106 | 478 | 208 | 1,160 | Hanging commands blocked jobs in two runs; a misconfigured worker failed two jobs in one; the compute time was too low in one. |
| The change of `2905702`, without `583665d` | 11116, 11346, 11401 to 11500 | 101 of 102 | 587 | 275 | 1,636 | The compute time was too low (11496). |
| `5f500fd`, with the narrower bound below | 11501 to 11600 | 99 of 100 | 561 | 264 | 1,593 | The wall time was too low (11505). |

At `b2d4265` no run had wrong output or a time that decreased. After each of three fixes, seeds with a misconfigured worker or an earlier
failure ran again: 1 of 16 runs failed at `0209e00`, 1 of 4 at `e97ad9d`, and 1 of 6 at `7043b05`. Four or five hanging commands beside
a misconfigured worker still blocked jobs for over 120 s (11116 and 11346). Since `2905702`, the leader cancels the newest attempt when every
running one hangs. The last row ran 12 at a time, at a load average of about 100 on 32 cores, and its failed seed was not run again.

**For seeds 11374 and 11496, the check's lower bound was wrong, not the product.** Accounting is replicated once per second, and only a
synchronous commit per task could have kept the missing time.

| Seed | Tasks | Workers | Job |
| --- | --- | --- | --- |
| 11496 | One ended 0.4 s before all coordinators were killed and recovered. | Killed 5.8 s before the next leader took over. | Cancelled |
| 11374 | Five ended 0.4 to 0.7 s before all coordinators were killed, and one while there was no leader. | Killed 5.6 s before the next leader took over. | Failed |

The bound now omits a task only if all of these hold. Both histories pass, and a unit test for each condition rejects a history without it.

- The job was cancelled or failed after a coordinator's process ended, and no job report was served from that end until the next leader epoch.
- The task ended less than 1 s before that process, or later.
- Its worker's process ended before the next leader's first decision.
- No other attempt of the task counts.

Seed 11341 was not verified again, because its history was not available. A job that ended before live workers had reported still failed the check.
Since `575ebc8`, a new leader fails or cancels a job only after its wait for the workers. Seeds 3301, 11341 and 11505 then passed, which
is weak evidence, because the timing differs. `FailoverTest`, `ComputeTimeTest` and `ClusterClockTest` fail without the fixes.

| # | Violation | Cause, inferred from the history and the code | Seeds | Fix |
| --- | --- | --- | --- | --- |
| 33 | Two completed jobs reported wall times of 14.4 and 28.7 s, instead of at least 23.1 and 37.2 s. | The leader was paused for 11 s, while the next leader restarted. `ClusterClock.recordNewEntry` takes the first entry of a tenure as current, so an entry that was delayed by the pause probably moved that member's estimate back. | 11505 | [The clock moves back only to current entries](store-identity-and-clock.md#clock-skew) |

## Review of `b91484d`

That commit narrowed the lower bound of `accounting`. It was reviewed against promise 5 and the code at `9a20082`, without any part in the change
or in the accounting code. **The exemption is justified, but it was wider than its reason, and the bound itself was weak.**

| Condition or property | Verdict |
| --- | --- |
| The task ended in the leader's last second or later, and its worker died before the next leader's first decision. | Justified. No surviving process need know the task, and only a commit per task could change that. |
| A coordinator's end starts the period only if no report is served until the next epoch. | As strict as a history allows. A follower that dies just before the leader lengthens it by one polling interval, 0.25 s. A paused or partitioned leader starts none, which is stricter than the documentation. |
| Completed jobs are not exempt. | Strict: each of their tasks has an accepted result. |
| Tasks of a completed stage were exempt too. | **Too wide.** The stage's record has each task's compute time, so a new leader knows it. They now count if that record is in the decision log. |
| A copy of the task's partition on a live worker also has its compute time. | Still exempt: a history does not show copies. |
| The bound counted only each task's last delay, of at most 0.2 s. | **Weak**, also before that commit. A slow job delays its rows for 2 to 45 s in all, so a build that dropped the time of every piece would have passed. The bound of a completed job now includes those delays. |
| The time of failed, lost and duplicate attempts | Not in the bound, as before. `monotonic_times` keeps whatever a client has seen. |

Each of the two changes has a unit test whose history the earlier check accepts.

## Varying functions, JVM defaults and shuffles

Release 0.2.0 lost rows without any fault, although 572 random pipelines and all these runs had the right bytes. The checker's only
nondeterministic job changed a value and never the order or the number of records, its workers had equal defaults, and each had a fixed port.
Seeds from 12000 add what was missing. Lower seeds generate the same jobs and faults as before.

- **A random filter has no expected output.** So the filters pass every even id and decide only on odd ones. Any lost range then lacks an even id.
- **A probe would hide the case under test.** It is stateful, so it makes its stage keep a head. The divided stages of the new jobs have none.
- **Jobs under faults cover little.** A run completes 4 to 9 of them, and two of three runs with jobs that change the JVM's defaults passed on
  0.2.0. Jobs now also run after the faults, on the idle cluster, and three of three runs failed. Only there can the checker demand that a
  reordering job completes, because a rebuild rightly fails it.
- A job that restores the defaults after each row defeats any comparison of the JVM's state before and after a task.
- Default ports alone did not show that a restarted worker counted as several: retries go to healthy workers first. The fault therefore
  removes those for 8 s.

Each of the 24 varying jobs once on 0.2.0, without faults (measured). All completed; "wrong" means lost, repeated or unmatched rows.

| Ahead of | Order per JVM | Order per attempt | Filter per JVM | Filter per attempt |
| --- | --- | --- | --- | --- |
| A `map`, divided by ordinal | wrong | wrong | wrong | wrong |
| A `pipe` | wrong | wrong | wrong | wrong |
| A grouping, divided by key | right | right | right | right |
| A broadcast join | wrong | wrong | right | right |
| A partitioned join | wrong | wrong | wrong | wrong |
| A partitioned lookup | wrong | wrong | wrong | wrong |

| Seeds on 0.2.0 | Result (measured) |
| --- | --- |
| 12001 to 12004 | All four had wrong output. |
| 13002 | Wrong output and failed jobs, with mixed locales. |
| 13004, 13012, 13016 | All three had wrong output, with equal locales. |
| 13001 and 13003, with `--faults broken_worker_restarts` | In 13003 the broken worker failed a valid job. |
| Nine from 14001 to 14010 | All passed. They are for the grid shuffle, which 0.2.0 lacks. |

At `9a20082`, each of the 21 checks detected its mutant with the first seed, after that of `output_visibility` was repaired. It had stopped matching
its source unnoticed, like three before it, so a unit test now requires exactly one match for each.
At `3726ab9` all 21 were detected again: `cancellations` with the second seed, `checkpoint_reads` with the third, and the others with the first.

### Runs on the fixes

Three at a time with 25 s of faults, at load averages of 30 to 140 on 32 cores (measured). Seeds 3301, 11341 and 11505 passed at `bd0758d`; a hash of
the first 12 jobs and the fault kinds of every seed below 12000 equals that of `9a20082`'s checker. The jobs of seeds from 12000 changed between the rows.

| Build | Seeds | Passed | Violations | Errors of the checker |
| --- | --- | --- | --- | --- |
| `e26fe42` | 12001 to 12003, 13001 to 13006, 14001 to 14003 | 12 of 12 | | |
| `bd0758d` | 13007 | 0 of 1 | 34 | |
| `cce79ef` | 12011 to 12014, 13011 to 13014, 14011 to 14014 | 10 of 12 | 35, twice | |
| `0a35c0e` | 15 from 4701 to 14019 | 14 of 15 | | 13019 |
| `3726ab9` | 13019, 13021, 14021, 14022 | 3 of 4 | 35 | |
| `ebb9931`, with runs and stripes | 12031 to 12033, 14031 to 14036 | 4 of 9 | | Five |
| `ebb9931` | The four of those five from 14031, with the corrected checks | 4 of 4 | | |

| # | Violation | Cause | Seeds | Fix |
| --- | --- | --- | --- | --- |
| 34 | One broken worker failed a job 0.1 s after the others were killed. | The 15 s of waiting for replacements start at the task's first failure, not at the loss. | 13007 | Fixed: the wait also follows each loss of a machine that has not failed the task |
| 35 | **A completed output had about 1,000 of 9,000 rows in another job's locale**, without any fault. | That job changed the locale by reflection. The JVM's settings are compared when a task ends, but not before a piece is stored. With 5 ms per row, 3 of 4 jobs were wrong, and 0 of 8 in a build that also compares there. | 13011, 13012, 13021 | Fixed: the settings are compared before every result. The four seeds pass at `e82c5ff`. Since then, the class loader recognizes this job's reflection, so only `JvmStateIT` reaches the comparison. |
| 36 | A wide job with `copies-2` was still running when the completion timeout ended. | Not established. Its tasks completed steadily, but took 40 to 90 ms each, at a load average of 140 on 32 cores. Without faults, at a load average of 55, they took 4.7 ms, and 4.5 ms in a simultaneous run of 0.2.0. A second run of the seed passed, but a rival with another policy won the output, so it is no evidence. | 8811 | Open; probably CPU starvation |

- In seed 13007 the fault also repeated at once, and had left the broken worker alone for 17 s. That was not intended, and it now pauses for 4 to 6 s.
- In seed 13019 a probe was ahead of a divided function, so each range logged it again, which `failover` took for a repeated task. The probe is gone.
- The checks of checkpoints expected one object per task. They now take the names of runs' objects from the stage's record, and require each.

### 100 seeds at `9774b2d`

Seeds 3301, 11341 and 11505 and 100 new ones, six at a time, at load averages of up to 300 on 32 cores (measured). 97 passed, the three old ones among them.

| # | Violation | Cause | Seeds | Fix |
| --- | --- | --- | --- | --- |
| 37 | A job failed with "entry ... is damaged". | Its jar was damaged on several workers. The error counts as the task's, and a worker keeps the loaded jar. It should count as the worker's, which should install the jar again under a new path, since the JDK caches jar URLs. | 14825 | Open |
| 38 | Two idle workers had `stored_bytes` of -335,192. | From reading: a division's pieces were discarded after its job had been subtracted from the totals. | 12805 | Removed jobs keep no divisions. No test reproduces it. |

Seeds 11801, 11802, 11810 and 11815 failed `no_rollback` by an error of the checker, which took a join's filter stage for the stage that runs the
join's function. Their histories pass with the corrected lookup. That correction, and the exemption of store copies from `checkpoint_reads`, came
from authors of the product; the second has had another reader, and the first has not.

## Resumed jobs, exports and counters

Issue 13 added promises that no seed reached: all jobs had `retention_seconds` 0. Seeds from 15000 and 16000 now do, with the checks `resumption`,
`retention`, `exports` and `counters`. Lower seeds keep their jobs and faults.

- The source of a stale result is always comparable here: a captured value, the body of a static method in a second jar, or an input of the same length.
  `--rerun` names only the last stage, so the engine has to find the change. A changed resource or program is left to `ResumeIT`.
- `retention` takes the objects that a job reuses from its logged submission, and compares them with the store's deletions. Output bytes would not show
  an early deletion, because the partition is rebuilt.
- `cleanup` tolerates an upload that arrives after its job's end. For a retaining job that would have covered every retained copy, so there the limit is the end of the retention.
- A first version looked for workers' files by a name that none has, and could not have failed. It now requires that no partition or shard file remains.
- Two checks were relaxed, only for the new features. `no_rollback` skips reused stages, whose samples are rebuilt. `cleanup` accepts the file lists
  of the commit record, which stay on S3 although the manifest omits them.

| Build | Seeds | Passed | Violations |
| --- | --- | --- | --- |
| `7d4e164` | 4821, 4822, 12831, 14831 to 14833 | 6 of 6 | |
| `7d4e164` | 15002 to 15006, 15019, 16002 to 16004 | 7 of 9 | 39, twice |
| `a7b47ca` with the fix of 39 | 5, 7, 9821, 10821, 11831, 13831, 15005, 15007 to 15019, 16005 to 16007, 16019 | 24 of 24 | |
| `f1f0a90` with the fix of 39 | 4823, 12832, 15020 to 15022, 16008 to 16011 | 9 of 9 | |

These figures are measured, at load averages of 50 to 200 on 32 cores. The row of `a7b47ca` has 65 accepted resumptions with 581 reused stages, 57 refusals, and 85 exports,
20 of which needed more than one request. Before these rows, 15001 and 16001 failed because the checks knew neither reused checkpoints nor file lists.

| # | Violation | Cause | Seeds | Fix |
| --- | --- | --- | --- | --- |
| 39 | A reused checkpoint was reported as `saved`, and later as `none` instead of `released`. | Only `applySave` sets `wasSaved`, and a resumed job calls `adoptCheckpoint`. | 15005, 15019 | Open; set it in `adoptCheckpoint` |
| 40 | A failed resumed job had 0.51 compute-seconds, for tasks that had slept 0.80 s. No worker died. | From reading: a new leader recovers the time of first results from the workers' files, but not that of rebuilds in its predecessor's last second. | 15003 with `--faults coordinator_pause`, on a mutant of another mechanism | Open |

Each new check detected its broken build with seed 15001. A first mutant for `resumption` ignored only the stage's code digest, and the changed stage still ran
again; the reason was not established. The mutant now ignores the whole identity and the input.

## 100 seeds at 4d4210e

Seeds 4831-4840, 6821-6823, 7821-7822, 8821-8822, 9822-9823, 10822-10823, 11841-11850, 12841-12852, 13841-13848, 14841-14852, 15101-15122 and
16101-16115: 98 passed. The reused checkpoint that showed as `none` is fixed in that commit.

- 13845: the leader changed while no worker was up, and two jobs were submitted to the new one. By reading, `FailureHandler.countTaskFault` then expects
  no further workers: this leader has never seen a larger fleet, and the jobs have had no leader change. Three faults on the one broken worker failed them.
- 15116: too little compute time in a resumed job after a leader kill. It looks like the omitted rebuilds above; its history was not examined.

## The bounds on compute time

The first tighter bounds passed release 0.3.0 in three runs with one worker, three clients and tasks of 1 s, under pauses, kills and held uploads. Each job alone stayed below the
slots' time, and a rebuild counted only if the first execution's worker had survived. Seeds from 18000 now run one job at a time, and the
[bounds are tighter](bugs/checker-exemptions-too-wide.md#further-narrowing). Measured, one run each:

| Seed | Fault | Release 0.3.0 | `f93f336` |
| --- | --- | --- | --- |
| 18000 | Pauses beyond the worker timeout (8.1) | 111.1 s, expected at most 105.0 | Passed |
| 18001 | Rebuilds that end without a leader (8.2) | 95.1 s, expected at least 107.3 | Passed |
| 18002 | Held uploads (8.1) | 107.5 s, expected at most 95.1 | Passed |
| 18003 | A worker lost with all coordinators | Passed | Passed |

The bound from the task log was added after 18002 had passed on 0.3.0. The bound from earlier reports got its tolerance of 0.25 s per slot after 18003 had missed it by 0.01 s. The table shows the same histories under the final checks.

At `88dc668`, seed 13845 passed, but 15116 and 21009 failed `monotonic_times`: an unlogged end lowered the wall time. At `f93f336`, seeds 34, 13845 and 15116 passed, and 21009 omitted the
[tasks of silent workers](bugs/compute-time-counted-twice-or-omitted.md). At `47b408c`, 8811 passed at a load average of about 140, and 15503 showed [a clock step](bugs/clock-step-during-restart.md).
Of the other new seeds, 21001 to 21026, 15501 to 15505, 9851 and 11851, none failed. Seeds 21001 to 21008 ran with the earlier checks.

## 100 seeds at 9b33ef1

Seeds: 6871-6876, 7871-7873, 8871-8873, 9871-9876, 10871-10876, 11871-11880, 12871-12880, 13871-13878, 14871-14878, 15871-15882,
16871-16878, 17871-17878, 18871-18874 and 22101-22108, with `--parallel 8` beside other work. 95 passed.

- 8871 to 8873 ran together, and their tasks were still ending at the timeout. 8872 then ran on 0.3.0 and 9b33ef1 at once. Both passed, with
  wide stages of 92 and 14 s against 95 and 14 s. The other two were not repeated.
- 13875: `/dev/shm` held 8,600 files, and libfaketime names its semaphores by process id, which repeats in every PID namespace.
  Each run now mounts its own `/dev/shm`, and the seed passed once with that.
- 15875: the checkpoint of stage 11 was deleted as its job failed, 0.7 s after the leader logged the completion of its only consumer, a sink.
  The checker was wrong. The release was valid, but the job's end superseded the sink's completion before the next entry of the decision log,
  which has it only in the retained data. The checker now decodes that (`test_accepts_release_after_a_completion_that_only_the_end_logs`).

On the same build, the independent history check found no violation in 6,875 requests under 25 faults. At e8d19a9, the nightly pipeline
at `large` gave the expected digests under `crash`, with 39 revocations and two leader changes on 16 workers.

An independent tester (a model) of recovery saw one resumed job stay stalled for 150 s on full 8 MiB disks after one revocation, with failing restores.
Only a failed task evicts later stages, and a failed restore does not. The tester also saw three of four `coordinator recover` runs omit 10 to 15 s of a running task's
compute time, and count the task as recomputed. Neither has been repeated, or has a control.

## 102 seeds at a3329b1b

86 passed. All 12 seeds from 15931 and 16931 failed `commit_protocol`, because cf11cccb had changed the rejects' object id; the checker now reads it from the commit record.
CI's seeds did not show that. Seeds 9933, 12934, 13933 and 14934 failed `monotonic_times`. The histories of 9933 and 13933 show
[a regression of the reported wall time](bugs/wall-time-falls-after-quick-recovery.md). All 16 passed one run after their fix.

The campaign before it:

**At `9b33ef1`, 95 of 100 new seeds of all configurations passed, and none had wrong output** (measured on 32 cores, at load averages of up to 170).

- Seeds 8871 to 8873: the wide job was still finishing tasks at the timeout. Side by side, 8872 takes as long on 0.3.0, and passes on both.
- Seed 13875: the checker's `libfaketime` failed in a worker's log filter.
- Seed 15875: a failed job deleted the checkpoint of compressed segments whose named files were complete. The checker had missed the completion of that sink, and has been corrected.

## Unexplained failures during the work on speed

Each occurred once, at a load average near 200 on 32 cores, and had no wrong output. No test or limit was changed for them.

| Where | Failure |
| --- | --- |
| Seed 14003, at f427a2e3 | `stalls`: two jobs were reported as running below their minimum of workers. |
| Seed 23008, in a run of a mutant | `failover`: a finished task started again after all coordinators had paused. |
| `RaftStorageFaultTest.restartsRaftServersAfterFailedLogWrites`, at 8775e005 | The members recovered the group from the decision log before a restart of their Raft servers had helped. The job survived. |
| `create-cache`, at 7c8a20b2 | It hung for 13 minutes, apparently waiting for its SQL client after a worker's planned restart. |

The histories of the first three were not kept, so these causes come from reading. None of the failures has been reproduced.

| Where | Probable cause | Change |
| --- | --- | --- |
| 23008, and 7741 below | A leader that resumes from a pause ran a scheduling pass before it had read its sockets, and duplicated finished tasks as stragglers. On 1856df2f, 94 pauses of all coordinators in nine runs did not show it. | `PauseDetector`: after 0.5 s without CPU time, the loop waits a quarter of that time, at most 0.5 s, before its next pass. Only the detector is tested. |
| 14003 | The check allows 4 s. A silent worker is lost after 13 ticks of 0.25 s with a fixed delay, so 60 ms of lateness per tick exceed it. The report then waited up to 0.1 s for housekeeping. | A report shows the shortage at once. The ticks stay, because a starved leader that read a clock would drop healthy workers. |
| `RaftStorageFaultTest` | The group recovers itself after 20 s without a commit, and restarts its servers after 5 s, then 10 s. On a starved machine the restarts can take longer than that. | None. Both repairs are safe, and the test requires the cheaper one. |

## Campaigns up to release 0.4.0

**At `227a95b9` and `f1861224`, 58 of 60 runs of new seeds passed, and none had wrong output** (measured on 32 cores, at load averages of up to 325).
In seed 7741, a task started again 4 s after its function had ended, beside a paused leader; a second run, with other faults, passed. In seed 13751, two jobs completed only after the checker's timeout.

At `a3329b1`, 86 of 102 new seeds passed, and none had wrong output (measured on 32 cores, at load averages of up to 120). They are 931 to 936 of each
thousand below 18000, except the wide jobs from 8000. Each of the other 16 has passed once since its fix:

- In 12, the checker expected an outdated object id for the rejects.
- In 4, a reported wall time fell by up to 0.8 s.

On builds from `88dc668` to `47b408c`, 35 of 37 other seeds passed (measured: 21001 to 21026, 15501 to 15505, 18000 to 18003, 9851 and 11851).
Seed 21009 shows a [known issue](../docs/known-issues.md): a job failed while two workers were cut off, and its compute time omits their tasks.

Seeds 8811, 13845, 15116 and 15503, which failed on earlier builds, pass. On release 0.3.0, `accounting` rejects seeds 18000 to 18002.

At `090c5f8`, none of 200 runs violated a promise. All figures in the table are measured, and none of its runs failed.

| Commit | Runs | Seeds | Faults | Completed jobs | API calls |
| --- | --- | --- | --- | --- | --- |
| `090c5f8` | 180 | 39 regression seeds, 4601 to 4621, and 120 from 6501 to 10535 | Those above | 1,704 | 252,365 |
| `090c5f8` | 20 | 5301 to 5309, 6601 to 6609, 8601 and 8602 | `--faults coordinator_kill`, the condition of the `failover` check | 129 | 33,889 |
| `b21860c` | 10 on nine machines | 2701 to 2710 | Three partitions; power loss twice on the store, twice on all coordinators and once on all workers; worker faults | 445 | 59,038 |

The first two rows ran on one 32-core machine, with `--parallel 11 --fault-seconds 40`. The runs on nine machines were concurrent,
and shared their partitions and power losses.

At `3726ab9`, each of 21 checks detected its broken build, and at `a7b47ca` the four others. At `090c5f8`, 10,000
[simulated schedules](../docs/operations/simulator.md) passed with a fixed fleet and with autoscaling.

## Branches in every check

Three checks exempted jobs with branches. None does now, and `test_branch_checks.py` has a rejected history for each.

| Check | Gap | Now |
| --- | --- | --- |
| `checkpoint_retention`, `no_rollback` | The plan lacks the branches' stages, so a release was trusted, and a branch's task counted for its template stage. | `branch_plans.py` derives the stages. An exclusion covers its branch. A branch whose entry the lookup found needs no shared checkpoint, because no record shows the later verdict. |
| `failover` | Jobs with failing branches | No exemption was needed: a failing task logs no end. |
| `cleanup` | Unfinished uploads under `caches/` | A run with one waits for the collector's interval of 5 minutes, so the timeout of a run is that much longer. |

At 33a45895, at load averages of 80 to 150, seeds 23020 and 23039 (only coordinator kills) passed, and 23023 failed `accounting`. None left an upload in a cache.
In 23023, `recover` lost the last second of a job's records, and the job was cancelled 0.9 s after its workers had registered again. It reported 0.04 s of compute time, where the task log shows at least 0.08 s.
The leader had counted only the results that the workers still held; that is [fixed](bugs/compute-time-counted-twice-or-omitted.md), and the check is unchanged.
The first guess, that they arrived as inventories without times, was wrong: those cover only stages that the new leader knows as completed.

## An exclusion that vanished from a report

Seed 23115 failed `failed_branches` at 1856df2f. A leader that `recover` was stopping answered one request without its scheduler, from the accounting record, which has no exclusions.
Such a report now takes them from the job's logged records (`SchedulerFailureTest.reportsAnExcludedBranchWhileNoSchedulerHasTheJob`).
By reading, a final report could also lack an exclusion that was logged between its creation and its commit. The state machine adds those, as it does for checkpoints
(`MetadataStateTest.keepsExclusionsThatOvertakeTheEnd`).

## An independent check of release 0.5.0

**At `90f4ea88`, no promise below was violated.** The tester (a model) wrote none of the product, and used the brief, the manual and clients, jobs and a checker of its own, which are not in this repository.
A campaign has four clusters of real processes, with three coordinators each and a network namespace per node. It takes under 8 minutes.

| Cluster | Workers | Faults |
| --- | --- | --- |
| Baseline | 3 | None. It gives the expected bytes. |
| Mixed | 5 | Kills, pauses and partitions of workers and the leader; old and empty disks; all coordinators with empty disks, also with all workers; shortages; a killed or paused store |
| Signals, on MinIO | 5 | SIGTERM to the supervisor, its group, or all processes of a running or paused machine; SIGHUP and SIGINT; flipped bits in uploads; truncated downloads. Most commands answer a signal with status 0 and partial output. |
| Uneven keys | 13 | Kills, notices, pauses and partitions of workers; half of them lost at once; a killed, paused or erased leader |

All figures are measured, on 32 cores at load averages of up to 220. Each row includes the baseline's 17 jobs. No job failed or remained unfinished.

| Commit | Seed | Recorded API requests | Faults of nodes | Damaged transfers | Completed jobs | Cancelled jobs |
| --- | --- | --- | --- | --- | --- | --- |
| `55e10fb9` | 101 | 4,960 | 106 | 207 | 187 | 9 |
| `55e10fb9` | 102 | 4,779 | 102 | 294 | 146 | 11 |
| `55e10fb9` | 103 | 4,881 | 107 | 164 | 111 | 9 |
| `90f4ea88`, also with signals to the commands alone | 104 | 5,105 | 104 | 421 | 187 | 11 |

| Promise | Evidence |
| --- | --- |
| Output is byte-identical, also after division and `--resume` | SHA-256 against the baseline for six kinds of job; records against plain Python. One key has half of a join's rows. Seed 104 had 2,052 splits and 10 resumed jobs. |
| Partial output is never visible; cancellation is final | S3 and directory outputs, polled while their jobs run |
| Split gzip and paired FASTQ | Sums that depend on each record's content and index, from files of 61 and 41 MB in three tasks |
| CRAM and BAM | samtools, with region reads through the BAM indexes |
| SQL by command, REST and Python; `COPY`; batch functions by SQL and Python | Five queries against DuckDB |
| `pipe` and `pipeByKey` lose no row; side directories | Every row against Python |
| Branches and caches | Every row, while clients change the samples, an argument, a side directory and a traced file, and delete the cache |
| Failed branches | Report and manifest name exactly the sample with truncated gzip and the one whose command fails. |
| Nondeterministic commands, also in cached branches | Each row once, one random tag per batch, and equal rows for two consumers |
| Verified uploads | The outputs, despite the flipped bits |
| Submissions survive, also if every coordinator loses its disk | One job per idempotency key, and each job in every later list |
| Stalls, final states, times, counters | No `running` or `failed` from 6 s into a shortage; no change of a final report; no decrease of a time or of the checkpoint count; counters against the reference |
| Named tokens | Valid and revoked tokens on every coordinator; 403 for a role that is too low |
| Webhook | Each ended job, in order and with its final state, although the receiver answers a quarter with 500. Stall events were only counted. |

The checker rejected each of 23 damaged histories and outputs in every campaign.

**Not checked:** the order of a checkpoint's uploads and record, rollback past a checkpoint, cleanup, exports and the accuracy of compute time, which `bin/check-promises` covers;
notices from a cloud's metadata service, environments, untraced commands, upgrades, backups, autoscaling, AWS, the deadline and the bill.

| Find | With the trigger | Without it, and after the fix |
| --- | --- | --- |
| MinIO's refusal of a damaged upload counted as the task's failure, which failed jobs and quarantined healthy workers. | At `f455c58f`, 2 of 77 jobs failed; with more flipped bits, 13 of 47 failed or were refused. | 52 of 52 completed without flipped bits. At `55e10fb9`, 37 of 37 completed despite 1,513. |
| A [signal to a command alone](bugs/signalled-command-exits-with-zero.md), or 1.5 s before its worker, lost rows. A reviewer found this; the first three campaigns signalled no command without its worker, and missed it. | At `55e10fb9`, 15 of 31 completed jobs had wrong output. | At `90f4ea88`, 18 of 18 were right under the same kinds of fault. |
| Revocations count toward the five lost planners that end a REST submission, as [documented](../docs/reference/submitting.md#planning). | On two cores, with a busy worker revoked every 3 s, 5 of 17 submissions got `planning_failed` (one run, at `f455c58f`). | None did in the campaigns. It is unchanged. |

## 100 seeds for release 0.5.0

The seeds were unused, from every range, and ran seven at a time at load averages of 20 to 160. The build had the code of e1f93e0b. It lacks two later fixes: the check of a Python batch for signals, and tracing in jobs that retain nothing.

    bin/check-promises run --parallel 7 --seeds 4661-4666,4679,6661-6663,7661-7662,8661-8662,9661-9663,10661-10663,11661-11668,11679,12661-12667,13661-13666,14661-14667,15461-15463,15661-15666,16661-16666,17661-17664,18661-18664,19661-19664,20661-20664,23661-23680

**99 passed, and 23675 failed `cleanup`.** The histories have 113,828 calls, and no wrong or lost output.

- **Cause.** A leader was fenced by `recover` during a copy into a cache, which left a multipart upload. Two submissions around that time recorded their use of the cache, and never became jobs.
  Such a use protects its entries for an hour, since it can belong to a submission in progress. The next collection listed the upload and kept it. That one of these uses names the entry is inferred; their content was not read.
- **Not fixed.** The leader could instead track its own submissions in progress. That changes what protects a cache hit from deletion, where an error loses data, and would only free a few bytes sooner. It is a known issue, with `AbandonedSubmissionTest`. The checker is unchanged.

Of the 153 reproducers of earlier bugs, 152 passed at 55e10fb9. `submission_lists_directories_serially` took 12.4 s against its limit of 10.5 s at a load of about 200, and 4.3 s at dd0a705c at a load of 17.
At 55e10fb9, all TPC-H and TPC-DS queries gave DuckDB's rows, and equal bytes on one small slot, on 24 slots and under `crash`.
The independent campaign also passed at dd0a705c, which has both later fixes: seed 105, 5,653 requests and 264 jobs.
