# Starting, timing and ending local processes

## Problem

At a time scale of 60, a replacement worker's start of 2 s counts as 2 minutes. A benchmark also kills and restarts hundreds of
processes, and must leave none behind.

## Ahead-of-time cache

One cache serves every command. Its training run is word count on a whole cluster inside one JVM. The nightly pipeline was not
used, so that the recorded method profiles do not favor the benchmark.

Measured: a new one-core worker, from its start to the end of a waiting word count through S3. Three alternating runs each, on
32 cores at a load average of 45 to 70, so only the CPU times are worth comparing.

| cache | size | wall seconds | CPU seconds |
| --- | --- | --- | --- |
| none | | 2.6, 4.4, 7.8 | 4.4, 6.3, 6.8 |
| without class linking | 92 MB | 2.9, 4.7, 25.0 | 4.3, 5.1, 6.1 |
| with class linking (chosen) | 111 MB | 3.3, 3.5, 3.6 | 4.0, 4.2, 4.2 |
| the same, created under G1 instead of the serial collector | 112 MB | 1.4, 2.0, 6.0 | 3.4, 3.6, 4.2 |

The last two rows overlap; repeat them on an idle machine. The goal of a useful worker within one second is not shown.

The guess that client commands would gain most was wrong. `spotline jobs` took about 2 CPU seconds under that load with either
cache and with none, and also with `-XX:-AOTReplayTraining`. `--version` was slower with the cache (1.1 s against 0.7 s),
probably because a linked cache loads all its classes at the start.

Creating the cache took 36 s and 50 s in two runs on two shared cores, the largest part of a first `demo` (120 s in both).

### On other machines

On a one-core VM, a worker's first start spent 180 s in the training run, hit its timeout and continued without a cache. Measured
once on one core of a loaded host, the run takes 111 s and 109 CPU-seconds, so it was slow, not stuck.

| option | result |
| --- | --- |
| A shorter training run | Not tried: it would weaken the method profiles, and a worker would still wait. |
| Training in the background | Not tried: it takes the core from the first tasks, and a spot machine rarely starts a second worker. |
| **Only local clusters and `create-cache` train, with a timeout of 900 s** | A worker never waits. |

A copied cache was discarded by the launcher, not by the JVM: the launcher compared it with the time of the JDK's `lib/modules`,
which HotSpot's `aotClassLocation.cpp` exempts from its check. The JVM does compare each jar's size and time for equality, which
"newer than" did not capture. The launcher now stores those and the JDK's `release` file as a fingerprint.

The cache also held 781 call adapters as machine code. JDK 25 loads them without comparing CPU features, and
adoptium/adoptium-support issue 1507 reports SIGILL from a cache that was trained with AVX-512. Spot fleets mix CPU models, so
`AOTAdapterCaching` is off. The crash was not reproduced here, and the cost of generating the adapters was not measured.

The default heap was first limited to 30 GiB, on the assumption that this kept compressed pointers. When `MaxRAMPercentage` sizes the
heap, the JVM's limit is 2 MiB lower, so a worker with 15 or more cores and 60 GiB of memory silently ignored the cache, as did
`simulate`. The test passed on 10 cores and failed on 32. The limit is now 29 GiB, and the test sets the core count and memory size
itself. An explicit `--memory 31g` keeps the cache, and `32g` does not.

### A training run that restarted its worker, or hung

`create-cache` once hung for 13 minutes at a load average near 200, after a planned restart of the recording worker. Its log was not kept. Looking for the cause found two faults.

| Fault | Cause | Fix |
| --- | --- | --- |
| `worker.aot` had 39 instead of 88 MB, in one of three builds | A JVM that records a cache does not unload the jobs' classes. After four jobs they counted as a leak, and a check between two jobs restarted the worker. Its successor ran no task, and overwrote the cache. | The recording worker ignores class loaders. |
| After a kill of the training JVM, the command waited until its timeout of 900 s | The worker kept looking for its cluster, and held the launcher's pipe open. It still did after 120 s. | Each child gets SIGTERM when the training JVM ends. |

Earlier measurements of cold workers may have had the small cache, because the restart depended on the timing.
The original hang was not reproduced. With its SQL client stopped until the worker had begun its restart, the earlier build only waited until that worker had assembled its cache, and completed.
That wait is gone with the restart.

## Ending processes

A shutdown hook does not run after SIGKILL, and a child that watches its parent cannot do so while it is paused. So one shell
process per temporary cluster reads process ids from a pipe, and kills them and deletes the directory when the pipe closes. A
child waits for one line on its own pipe before it runs, so none runs unregistered.

The first version deadlocked on two cores only: `close` held the lock while it waited for `Process.onExit`, and the common pool's
single thread waited for that lock. The system tests now run with `-XX:ActiveProcessorCount=2`.

## What does not scale with time

All figures are time-scaled, for `small` on 16 workers under `crash` at S = 800, at a load average of 60 to 95.

- The two leader kills fall 4.5 s apart, before the first replacement has joined. Both runs lost a quorum's disks, which the
  unscaled trace never does. `kill_leader` now waits until the started replacements vote.
- The demo first scaled the election timeout down to 300 ms. In one run the group then needed 13 terms and 34 s to elect a leader.
  The likely cause is the fsync of each vote, on the disk that the workers write to: a killed coordinator took seconds to exit in
  the same run. The demo now keeps 500 ms. That this suffices under such load is not shown.
