# A leader whose work grows linearly

## Problem

In 0.1.0, a plan of 1,864 stages ran 2.3 times slower under `adaptive` than under `lineage`, and a union of 3,000 sources took minutes.

All figures are measured on a shared 32-core VM at a load average of 25 to 250, one run each unless several are listed. Wall times are
unreliable at that load, so the evidence is CPU time from async-profiler, in the client, the coordinators and six workers, with `lineage`.
The changes were not switched off one at a time; the profiles separate them.

## Causes and changes

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A waiting client fetched the whole report, 16 MB for 19,000 stages, at least every 2 s. | The long poll lasts at least 2 ms per stage. It still ends with the job. | Client: 68 CPU s for a union of 19,000 | 8 CPU s |
| Each union copied the inputs of the previous one, in the client and on every worker. | The longer list is taken over. | Client's planning: 1.9 s | 0.5 s |
| Each input of a task took a page of 128 KiB. Beyond the budget each got a spill file and a shared arena, closed on a thread of its own. | A page is no larger than the input suggests. Disk reads and releases share 64 threads. | Workers: 75 CPU s for a union of 8,000. With 19,000, two workers were lost. | 49 CPU s with 19,000 |
| Finding a task's narrow partitions computed the ranges of all inputs. | A slice of one list. | read, not profiled | |
| A worker got the location tables of all inputs of a union, and made a fetch for each. | Only for the inputs that its task reads. | read, not profiled | |
| Each pass visited all subscriptions twice. | A set of changed ones, and 64 release checks per pass on average. | read, not profiled | |
| Each completion scanned all inputs of its consumers. | A counter. | read, not profiled | |
| A forecast visited every stage twice a second. | At least 0.5 ms per stage between forecasts. | read, not profiled | |
| Each event billed every job, and each lease searched all jobs. | One cumulative meter, and a heap. Above 50 jobs, accounting records and timeline samples are less frequent. | read, not profiled | |
| Each pass tried every queued job on a full fleet. | The pass ends. | 9.8 CPU s with 2,000 jobs | not measured |

With these changes but the last, and the protection planner of 0.1.0:

| Job | Wall time | Scheduler thread, CPU s | Of that, protection planner |
| --- | --- | --- | --- |
| Chain of 5,000 stages, before the changes | 47 s | 5.4 | 1.0 |
| Chain of 20,000 stages, sampled at about 17,000 | 177 s in all, and 7 s per 2,000 late stages at the lowest load | 12.9 | 2.7 |
| Union of 3,000 | 6.3 s (5.6 s before) | | |
| Union of 19,000 | 73 s (about 100 s before) | 58.1 | 54.7 |
| 2,000 concurrent jobs of 10 stages, on 3 workers | 20 s to submit, and 82 s more | 70.7 | 44.8 |

The planner ran even under `lineage`. It visited every frontier stage after each completion, and hashed the plan of every job.

## What still grows

- A pass visits each job a few times, without visiting its stages.
- A lease has one range per input of its stage, about 10 bytes each. Sparse ranges would change every reader of `TaskSpec.inputs`.
- Every worker loads every submitted job at once, and a submission compares its output with that of each unfinished job.

## Wrong guesses

- The leader was expected to dominate. For a chain, the polling client took more CPU time than the scheduler thread, and for a union the
  one task that reads all inputs took most of the wall time.

## Mechanisms without a measured gain

The nightly pipeline with 3 million pairs on 2 × 1 workers, which is 2.25 times the data per worker of `large` on 24. The variants of a
column ran simultaneously and unpinned, so CPU time counts, and all had the same digests.

| Variant | Workers' CPU s | Of that, C2 | Task seconds |
| --- | --- | --- | --- |
| With both | 63.0, 56.6, 76.4 | 6.3, 5.3, 6.0 | 39, 32, 49 |
| Without `FileRecycler` | 63.6, 56.2, 72.2 | 6.1, 5.4, 5.9 | 39, 31, 46 |
| Without the C2 limits | 72.0, 65.1, 81.3 | 16.4, 15.1, 17.1 | 39, 34, 44 |

`spotline load-test --policy adaptive --task-time 70ms --kill-leader-at 30` at d0d9a84, with divisible stages. The timer workers report no
progress, so no task is divided. Each pair ran simultaneously. No run had a rerun, and all fit the 4 GB heap.

| Variant | Load average | Completions per second | Leader cores | Free slot to next task, p99 | Kill to first lease |
| --- | --- | --- | --- | --- | --- |
| With both | 27 to 48 | 10,464 | 1.59 | 22 ms | 3.22 s |
| Without `MessagePacer` and `EarlyElection` | 27 to 48 | 11,082 | 1.66 | 10 ms | 4.43 s |
| Without `MessagePacer` | 47 to 99 | 7,920 | 1.13 | 127 ms | 3.79 s |
| Without `EarlyElection` | 47 to 99 | 7,606 | 1.12 | 141 ms | 3.92 s |

| Mechanism | Decision |
| --- | --- |
| `FileRecycler` | Deleted; d13e626 has it. It gains nothing, and it never reused a file older than a minute, so longer runs cannot gain more. |
| `MessagePacer` | Deleted; d13e626 has it. Both pairs were no worse without it. A real link was not measured: 300 MB of tables take 0.24 s at 10 Gbit/s, once per stage. |
| `EarlyElection` | Kept. It saved 1.2 s and 0.1 s, and about 1 s in [failover.md](failover.md). That is under 1% of a run of minutes, but most of the margin to the 5 s target. |
| C2 limits | Kept. They save 5 s of compilation per worker JVM, which every replacement pays again, and the tasks were no slower beyond the noise. Without them `large` took 29 s instead of 21 s ([jit-warm-up.md](jit-warm-up.md)). Runs of minutes were not measured. |
| `SPOTLINE_S3_SHARDS` | Kept. The fleet benchmark's input of 144 GB needs several store machines with 32 GB of disk. |
