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

## `adaptive` against `lineage`

`benchmarks/measure_scheduling.py --shape 6x1`, no faults, a new cluster per run, and every completed output checked. Wall seconds. The load changed
by a factor of three between alternating runs, so some pairs ran simultaneously (*sim.*) to share it.

| Build | Plan | Order | Load average | `adaptive` | `lineage` |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | chain of 2,000 | sim. | 164 | 32.5 | 30.8 |
| 0.1.0 | branches, 2,000 | sim. | 212 | 20.5 | 10.4 |
| 0.1.0 | union of 3,000 | | 77 | unfinished after 170 | not run |
| d622b21, the new policy | chain of 2,000 | alternating | 35 to 123 | 17.1, 13.5, 25.9 | 11.4, 30.7, 20.4 |
| d622b21 | chain of 20,000 | sim. | 168 | 170.3 | 152.8 |
| 7873922, the bypass search as a loop | chain of 2,000 | sim. | 169 to 195 | 22.1, 20.7, 21.1 | 21.2, 19.9, 20.7 |
| 7873922 | chain of 2,000 | alternating | 167 to 209 | 29.8, 20.6, 26.3 | 24.9, 28.2, 20.1 |
| 7873922 | chain of 20,000 | alternating | 126, 112 | 166.7 | 138.7 |
| 7873922 | branches, 2,000 | sim. | 212 | 10.8 | 10.8 |
| 7873922 | branches, 2,000 | alternating | 128 to 144 | 3.8, 4.6, 4.5 | 3.4, 4.3, 3.6 |
| 7873922 | branches, 20,000 | sim. | 196 | 22.2 | 20.4 |
| 7873922 | branches, 20,000 | alternating | 129, 116 | 19.3 | 14.3 |
| 7873922 | union of 3,000 | alternating | 143, 170 | 6.0 | 9.1 |
| aef20d1, 20 ms between evaluations | chain of 2,000 | alternating | 156 to 192 | 26.8, 20.4, 20.9 | 20.6, 20.0, 26.8 |
| aef20d1 | chain of 20,000 | sim. | 178 | 145.8 | 133.0 |
| aef20d1 | branches, 2,000 | alternating | 167 to 202 | 7.0, 4.5, 4.4 | 5.8, 4.7, 3.6 |
| aef20d1 | branches, 20,000 | alternating | 100 to 167 | 13.5, 14.7, 14.5 | 13.6, 16.2, 14.9 |
| aef20d1 | branches, 20,000, profiled | sim. | 120 to 200 | 28.2 | 24.2 |
| aef20d1 | union of 3,000 | alternating | 143 | 4.5 | 3.4 |

- **A chain does not reproduce the problem.** 0.1.0 is only 1.06 times slower there, because one stage is in use at a time. The `branches`
  case, a union of chains of four stages, gives 2.0, and was added for that reason.
- **The new policy still missed 1.15 at 20,000 stages** in the alternating runs, with 1.20 and 1.35. Each stage requested two evaluations of up to 128 stages, on
  the scheduler thread, which is the critical path of such a job.
- **The bypass search of the checkpoint policy** took 1.1 of the planner's 3.1 CPU s in a chain of 5,000 (1.35 s under `lineage`), in nested
  streams. It is now a loop with the same results. Its gain was not measured by itself.
- **After an evaluation of 64 or more stages of one job, the next waits for 20 ms.** For 20,000 stages in branches, the planner fell from 3.2 to
  0.56 CPU s (`lineage`: 1.46 to 0.33), and the scheduler thread from 6.8 to 4.3 (5.5 to 3.75). The cost is that a copy decision can come
  20 ms later while such a job runs. Smaller plans are evaluated at once, as before.
- With that, the ratios of medians are 0.96 to 1.10. Single pairs reach 1.3, as does the noise; an idle machine was not available.

The load test at aef20d1, with prefetching, is in [scale.md](scale.md#the-leader-under-load-measured): 10,783, 10,724 and 9,185 completions
per second at load averages of 46 to 107. The new policy makes 150,000 to 185,000 copies there instead of over 2 million, so the
test is lighter than at cb8636a. That commit gave 10,281 to 10,604 per second with 70 ms tasks and 13,518 to 13,699 with 50 ms, on an idle 8-core VM.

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

## The young generation's limit

A coordinator's young generation is limited to 64 MB per core since f455c58f. `load-test --policy adaptive --task-time 70ms --stages 12` on an idle 32-core VM, alternating, shows no cost with 1,000 workers:
9,662, 10,860 and 10,592 completions per second at 1856df2f, and 10,538, 10,918 and 10,937 at 5d9e1cf4, on 2.8 to 3.1 cores. No leader was killed, and a machine with few cores was not measured.
