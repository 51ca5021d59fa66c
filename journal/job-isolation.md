# Isolating job code from the worker

## Problem

Job code runs in the process that holds the partitions. In 0.1.0, one record that caused `System.exit`, SIGSEGV or the OOM killer ended
every worker in turn (148 crashes in 60 s), and each crash looked like a revocation. A static `ThreadLocal` filled the heap by the 61st run,
because the slot threads outlived their jobs, and a cancelled endless loop kept a core for good.

## Options

| | Supervisor with a crash record (chosen) | A child JVM for each job |
| --- | --- | --- |
| A crash costs | The running tasks of all jobs on that worker, and a restart | That job's running tasks |
| A job without faults costs | A write of the crash record before and after each task, and a journal entry for each partition | A JVM start and a cold JIT on every worker, and a heap for each concurrent job |
| Leaks | Detected and removed; some need a restart | End with the process |
| Credentials | Job code can read them | Could be withheld, but only with another user or a sandbox: a child of the same user reads the same files |

The child JVM was not built. Its costs were measured with a stand-in: a job on a worker whose JVM had just been restarted, against the same
job repeated on that JVM with a new class loader. Measured with one worker of 2 slots and 1 GB, with the AOT cache, on 32 cores at a load
average of 45 to 90. Wall times are inflated and noisy at that load, so the table has the JVM's CPU seconds, for three restarts each.

| `OperatorTour` | First job in the JVM | Fourth job | Added by a cold JVM |
| --- | --- | --- | --- |
| 100 orders | 4.5, 4.6, 4.0 | 3.9, 2.5, 2.4 | 0.5 to 2.1 s |
| 300,000 orders | 24.3, 20.9, 22.0 | 15.6, 13.7, 15.3 | 6.7 to 8.7 s, or 44 to 56% |

- A worker's start up to its registration took 0.7 to 1.2 s and 1.3 to 1.7 CPU seconds, with 154 MB resident. That is an upper bound for a
  child, which would need neither TLS nor Netty. A trivial job takes 0.03 s on a warm worker (docs/reference/performance.md).
- A pipe between two JVMs carried 1.3 to 1.7 GB/s in writes of 64 KiB, with a round trip of 10 to 20 µs. Control messages would be free.
  Fetched input would cost another copy at that rate, or the fetch buffers would have to become shared mappings.

The child JVM charges every job for a rare fault, and short jobs most. The supervisor charges the fault. It later also gave
[dedicated JVMs](dedicated-jvms.md) to the jobs that cannot share one.

## The supervisor

It is a Bash function in the launcher, which is already running; a second JVM would be paid at every worker's start. It has 3.5 MB
resident, 0.6 MB of it proportional. `spotline worker --version` took 0.398 s at best with it and 0.381 s without, and 0.517 s against
0.508 s in the median (15 alternating runs, load average 77).

- The exit status cannot say whether to restart, because `System.exit(0)` is a crash. The JVM empties its record when it stops on purpose.
- The record and HotSpot's error file are unlinked files of the supervisor, reached through `/proc`. A revocation leaves nothing behind, and
  a JVM whose supervisor died before `setpriv` had set the parent-death signal fails to open the record.
- The JVM stays in the supervisor's process group, so that a signal to the group pauses or kills the whole worker. The supervisor therefore
  cannot kill orphaned commands by group; the next JVM finds them in that group by an environment variable.
- Adoption needs a journal. A file's name and checksums prove nothing, because an unfinished file could be a recycled one with another
  partition's valid content (recycling has since been [deleted](leader-growth.md#mechanisms-without-a-measured-gain)). The record also carries `resolved_position`, without which a recovered leader would trust files of a lost layout.
- Adoption verifies each index and digest, not the blocks. Readers verify blocks anyway, and while the worker is absent the leader rebuilds.

## Leaks

A job's threads are recognized by their context class loader. A thread group would also contain the threads that the S3 client starts from
a slot, and each such false positive would cost a restart. Store calls can reset the loader, but not the group.

A restart with running jobs waits until the leak has wasted as many core-seconds as the restart would lose, which costs at most twice the
better choice in hindsight. Its two weights (10 s per slot, and 5% of a core for an idle leak) are estimates, not measurements.

## Cost without faults

b666102 (0.1.0) against 5d9250b, which has the supervisor and the other correctness fixes, but no elastic tasks. Measured in alternating
runs on an otherwise idle 32-core VM, with 24 × 1 workers, `adaptive`, a new cluster per run, and the expected digests in all runs.

| | b666102 | 5d9250b | Median's change |
| --- | --- | --- | --- |
| Nightly pipeline at `large`, seconds | 55.4, 59.4, 57.6 | 62.5, 55.6, 62.0 | +7.6% |
| Its task seconds | 554, 566, 533 | 579, 615, 569 | +4.5% |
| Its copies, GB | 19.9, 27.3, 25.5 | 26.1, 20.7, 24.2 | |
| CPU seconds of the VM, with the cluster's start | 876, 892, 868 | 918, 937, 924 | +5.5% |
| Trivial job, first after the pipeline, seconds | 0.85, 0.87, 0.91 | 0.85, 0.85, 1.03 | -0.02 s |
| Trivial job, median of the next four | 0.056, 0.059, 0.047 | 0.071, 0.068, 0.061 | +0.012 s |

**In this series the pipeline's loss exceeded 5%. Later ones show none** ([below](#later-measurements)). The ranges of the wall times overlap, and both versions took almost
three times as long as in docs/reference/performance.md, with 40% busy slots. The VM's disk is the suspect, which was not verified. The CPU times
do not overlap, so about 5% more CPU time seemed real.

Five pairs of simultaneous runs with 3 million pairs on 2 × 1 workers, at a load average of 45 to 99, did not reproduce it: wall time
+0.2%, +1.4%, +1.4%, +1.5% and -0.4%, and the workers' CPU time -5.3%, +0.2%, +4.6%, +0.9% and +1.3%. That suggests a cost per worker,
such as its start or compiling more code, which 24 workers pay for less data each.

### Later measurements

Measured in alternating runs of the nightly pipeline at `large`, with scratch on tmpfs, which takes 22 s instead of 58 s. Each later commit contains 5d9250b.

| Earlier | Later | Shape | Seconds, earlier | Seconds, later | Change |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | [7873922](elastic-task-benchmarks.md#the-nightly-pipeline-against-010), the pair without steal | 24 × 1 | 25.4 | 24.8 | -2% |
| 0.1.0 | The same | 8 × 3 | 22.2 | 22.0 | -1% |
| 0.1.0 | The same, all three pairs, with up to 227 s of steal | 24 × 1, 8 × 3 | medians 32.4, 28.8 | medians 32.8, 31.4 | +1%, +9% |
| 0.1.0 | [5f500fd](elastic-task-benchmarks.md#a-second-comparison-with-010) | 8 × 3 | 27.08, 23.17, 23.36 | 22.86, 20.91, 27.08 | -2% |
| 0.2.0 | 3266e5b | 24 × 1 | 23.8, 22.0, 22.6, 21.6, 22.8 | 24.7, 22.1, 21.2, 22.1, 22.0 | -2% |

On a quiet host no loss remains: 0.2.0's predecessors were 1 to 2% faster than 0.1.0, and 3266e5b is 2% faster than 0.2.0. The task seconds of the two quiet pairs
fell too, from 533 to 507 and from 468 to 454. Two limits apply. No series alternates 0.1.0 with 3266e5b directly. And the later commits also contain
optimizations, so they do not show that the fixes alone were free. The +7.6% was measured only with scratch on a virtual disk, where one build's own runs differed by up to 12%.

## Wrong guesses

- A failing credentials endpoint was expected to arrive as denied access. That holds for the first request only. Once the default chain has
  chosen a provider, that provider's own exception arrives, and the worker reported a store outage.
- An absent input file was expected as `ObjectNotFoundException`. A pinned read reports it as changed, which was fatal, so one worker without
  the shared mount failed the job.
