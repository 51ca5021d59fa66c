# The latency of a stage

**Problem.** `iterative` has the suite's worst ratio to DuckDB. It has 100 stages of 22 tasks, and DuckDB takes 17 ms for a whole round. CPU profiles show no method above 4%, and do not show waiting.

All figures are measured, on 8 × 3 in a 32-vCPU EPYC VM with Linux 6.18 that ran nothing else, unless stated otherwise. Each VM has other neighbors, so only figures of one table are comparable.

## One round

Temporary trace points wrote `System.nanoTime()` in all processes. Milliseconds after the commit of the previous stage, as medians over 85 rounds of the mean and the last of a round's events. One job per column, at 5a80c48d:

| Event | Second job: mean, last | Ninth job | Second job on 1 × 24 |
| --- | --- | --- | --- |
| The leader sends the leases | 1.6, 1.7 | 1.1, 1.1 | 1.2, 1.2 |
| A worker has started its fetches | 3.8, 5.5 | 2.6, 3.7 | 4.5, 4.5 |
| A peer's response is handled | 6.0, **12.2** | 4.3, **10.2** | |
| A task starts | 8.2, 14.4 | 6.1, 11.3 | 9.3, 15.5 |
| The leader learns of that start | **12.0**, 18.3 | **9.9**, 15.0 | 12.7, 17.0 |
| A task ends | 18.3, 26.2 | 14.8, 20.8 | 17.2, 24.0 |
| The leader proposes the stage's digests | 27.9 | 22.4 | 25.2 |
| They are committed | 32.7 | 25.6 | 30.2 |

**Even without stragglers, a round is longer than DuckDB's.** If no task were later than the mean, a round would be 8.2 ms until the start, 10.1 in the task, 1.7 for the report and 4.8 for the commit: 24.8 ms, or 21.2 in a
warm cluster. With a task as the only cost, it would be 10.1. The rest is a chain of about 20 hand-overs between threads of 11 processes, in code that runs a few hundred times per job and so never reaches C2.

## What was tried

The second job on a new cluster, in seconds, two clusters per row in rotation. `benchmarks/profile_suite.py` gives the second column.

| Variant | Wall | Between a stage's end and the next lease | Outcome |
| --- | --- | --- | --- |
| As it was | 3.67, 3.50 | 0.69, 0.65 | |
| Ratis without its 1 ms between appends and without entries for the commit index | 3.56, 3.65 | 0.68, 0.73 | No gain |
| C1 after 16 calls instead of 200, in coordinators | 3.49, 3.42 | 0.57, 0.52 | See the next but one row |
| The same in workers | 3.45, 3.40 | 0.64, 0.59 | |
| Those three together | 3.47, 3.49 | 0.60, 0.59 | Within the spread, so not kept |
| Coordinators with C1 alone | 3.28, 3.22 | 0.48, 0.48 | Not kept: the leader of a large fleet would lose C2 |
| One coordinator, as a bound for Raft | 3.42, 3.23 | 0.40, 0.34 | |
| No copies or checkpoints, as a bound for the policy | 3.64, 3.33 | 0.67, 0.60 | |

The wrong guess was that Raft dominates. Its replication is 3 ms of 35.

## Time slices

The bold figures above are no work: sending a report takes about 1 ms, and a response is as small for the last reader as for the first. Both delays are near the kernel's time slice of 2.8 ms or a multiple.
The probable cause, not confirmed by a scheduler trace, is that Linux queues an event loop and a task on one vCPU while others are idle. Since Linux 6.12 a thread can ask for a shorter slice, and then preempts
a thread with a longer one. `TimeSlices` does that for a worker's three kinds of event loops.

| Option | Outcome |
| --- | --- |
| A positive nice value for tasks | Not built. Commands would inherit it, and lose against other programs. |
| A negative one for the loops | Not built. It needs a privilege. |
| 0.1 ms; that also in coordinators; that with `SCHED_BATCH` for tasks | Set from outside, with two jobs each on a loaded machine and four while the host stole CPU time. Neither comparison could tell them from 0.7 ms. |
| **0.7 ms**, the default of a machine with one CPU | See below. Workers with one slot are unchanged. |

Six alternating pairs of new clusters at 70b6cb36 with a new seed, the second job of `iterative`, in seconds. The change won every pair, and **8% of the median**. It was not timed alone on other jobs.

| Slice | Wall | Of that, from the lease to the reported start |
| --- | --- | --- |
| Default | 3.77, 3.86, 3.59, 3.69, 3.86, 3.67 | 1.23 to 1.31 |
| 0.7 ms | 3.59, 3.56, 3.23, 3.31, 3.32, 3.53 | 0.99 to 1.08 |

## The two joins

They are bound by CPU time, not by latency. `profile_suite.py --profile` at f58542db, one second job each:

| | `skewed-join` | `iterative-join` |
| --- | ---: | ---: |
| Seconds in a slot, per slot; DuckDB's whole query | 1.75; 1.57 | 3.86; 3.07 |
| Workers' CPU-seconds; all that DuckDB's 24 threads have in that time | 49.6; 38 | 116; 74 |
| The shuffle: codecs, scatter, compression, digests, files, copies, transfer and network | 16.0 | 39.7 |
| Sorting and tables; operators, with the combiner and the cut | 6.0; 7.6 | 17.1; 29.4 |
| JIT compilation, which each job repeats for its new classes in 8 JVMs | 7.7 | 13.1 |
| Parsing and the job's functions | 7.6 | 6.3 |

So stages without any latency would still miss the goal. The shuffle, which DuckDB replaces by lookups in shared memory, is about the whole difference. In profiles on a loaded machine, no engine method had over 8%.
A combiner that bypasses its table more often, or fewer buckets, would change floating-point sums or the parts' boundaries.

## Results

f58542db, three alternating runs with a new seed; [performance.md](../docs/reference/performance.md) has each run.

- The pipeline has 0.72 of 0.4.0's CPU time (377 against 523; earlier 388 against 554), and is 1.26 times as fast on a new cluster. Its data path is unchanged, and [its profile](cache-misses.md#open) still applies. Spark was not rerun.
- `skewed-join`, `iterative-join` and `iterative` have 0.71, 0.63 and 0.63 of DuckDB's speed. The earlier 0.88, 0.69 and 0.58 were of clusters that had run the pipeline first. Before the change of the slices,
  the joins took 2.44 and 4.97 s on new clusters (one run each, in another VM), against 2.21 and 4.89 now. That suggests no regression, but the two builds did not alternate.

## Not done

- Starting a stage while its inputs' digests are replicated would hide up to 5 ms, but a new leader would then meet partitions that derive from digests that it lacks.
- Fixed costs per task are about 0.4 ms by a profile: reflection on the record type, the comparison of the system properties, reads of `/proc`, and a new block buffer.
