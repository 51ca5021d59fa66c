# Slow holders

## Problem

The workers' task logs of `peak` on 200 machines ([scale.md](scale.md)) show that the burst is not the only cost. Stages long after it
also took three to nine times their failure-free time:

| Stage | No faults | `peak` | Longest fetch, no faults | Longest fetch, `peak` |
| --- | --- | --- | --- | --- |
| `9 seeds` | 2.1 s | 6.5 s | 1.4 s | 6.0 s |
| `16-17 unplaced_kmers`, narrow | 1.0 s | 8.9 s | 0.4 s | 7.2 s |
| `22-23 unique_fragments` | 1.6 s | 7.0 s | 0.9 s | 6.2 s |

Two readers waited 7 s for the same partition of about 9 MB, and tasks of 0.5 s held a slot for up to 8 s. So single workers were overloaded,
probably by repair copies or by their first connections; the logs do not say which. Every reader of a shuffle needs every holder, and a
reader changed holders only after an error or 3 s of silence. The simulator assumes that it changes at once. Also, the leader never
announced a copy that finished after the location table had been sent.

## Design

| Choice | Reason |
| --- | --- |
| The signal is the time of one request, of at most 1 MiB | The time of a whole slice would mistake a large slice for a slow holder. |
| The limit is 200 ms plus four times the mean of the other holders' requests | A reader whose own link is full must not repeat all its requests. |
| The request is abandoned, not raced | A slice keeps one writer and one buffer. |
| A slice changes holders once | Two slow holders would otherwise prevent progress. |
| A peer is avoided until it has answered | Abandoned requests cannot accumulate. |
| Late second holders are announced after 5 ms per reader | At most 200 more messages per second and stage. |

## Results

Measured on one 32-core VM whose host was busy: the failure-free job varied from 23 to 32 s. None of this is a controlled benchmark, and
it has not run on separate machines. Wall seconds of the nightly pipeline, with equal digests. Under *pauses*, another worker stops for 2 s every 3 s (4 s with 8 workers).
`crash` is time-scaled, has no history, uses TLS, and pins each worker to one core.

| Fleet, input pairs, method | Night | Before | After |
| --- | --- | --- | --- |
| 8, 5M, alternating beside other load | pauses, `copies-2` | 46.8, 47.3 | 37.8, 34.9 |
| 24, 16M, alternating | no faults | 28.1, 24.5, 31.7 | 23.0, 31.2, 30.3 |
| | pauses | 59.7, 47.6, 57.0 | 53.5, 42.0, 54.0 |
| | `crash`, S = 330 | 58.6, 57.5, 64.5 | 69.1, 89.6, 71.7 |
| The same seeds in reverse order | `crash` | 72.2, 109.3, 101.5 | 77.6, 96.4, 95.9 |

The first `crash` row looked like a regression, and both together are 8% slower. But one build on one seed took 57.5 s and 109.3 s. So the
builds then ran at the same time, with 12 workers and 5M pairs on 16 cores each, exchanging their halves between runs:

| Night | Runs | After ÷ before, mean and standard error | Range | Abandoned requests |
| --- | --- | --- | --- | --- |
| no faults | 4 | 1.006 ± 0.015 | 0.96 to 1.04 | 0 to 3 |
| pauses | 4 | 0.922 ± 0.015 | 0.89 to 0.95 | 89 to 126 |
| `crash`, S = 480 | 10 | 1.011 ± 0.016 | 0.93 to 1.09 | 6 to 63 |

The limit for keeping it, set before the reverse series, was a mean loss of 5%. That series alone meets it (5% faster), and both
series together do not. It is kept for the pauses, because a machine that vanishes without closing its connections looks the same. The hope that it would also
help `crash`, whose killed processes close theirs, was wrong at these sizes, and a loss at 24 workers is not excluded. Pauses still double
the job's time: `adaptive` leaves many short stages without a copy, and a paused worker's newest partitions have none yet.

The announcements alone, simulated at full size over 8 seeds, moved the worst overhead from 1.084 to 1.085 on `steady` and from 1.154 to
1.123 on `crash`. The second difference is within the spread between seeds.

With the change, one load test on 8 cores with tasks of 50 ms gave 13,884 completions per second, a p99 of 45 ms and a failover of 2.8 s.
The comparison with Spark on 24 × 1 gave 22.9 to 30.4 s against 103.3 to 113.2 s. At 8b6cfaa it had given 24.5, 21.6
and 20.2 s against 92.5, 73.6 and 95.2 s: both engines were about a fifth slower this time.

## Tried and dropped

| Option | Result |
| --- | --- |
| 8 MiB of copies in flight per destination instead of 64 MiB, with the change above | 58.3, 65.0 and 65.8 s beside the first `crash` row, and a third as many abandoned requests. The times are within the noise; repeat it on separate machines. |
| Giving the simulator the test fleet's link, 133 or 67 MB/s instead of 1,250 | `peak` on 200 machines: 33.6 and 38.2 s instead of 31.6 s, against 118.3 s measured. `crash`: 51.8 and 55.4 s instead of 45.6 s, against 162.6 s. The link does not explain the gap; the holder's load is not modeled. |

## Next

Bound the copies that one worker sends, and choose a partition's second advertised holder outside the group that is being repaired.
