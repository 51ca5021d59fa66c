# JIT warm-up

## Problem

The benchmark runs on 24 one-core JVMs. Each handles about as much data as the whole `small` scale, and compiles all code again on
the core that also runs its tasks. Running `small` through `LocalRunner` on one pinned core shows the cost (measured): C2 took 33%
of the samples and C1 5%, and C1 alone (19 to 20 CPU seconds) was as fast as the default JVM (19 to 25).

The compilation log put 40% of C2's time in the operator package. The shared loops of `groupByKey` and `coGroup` were compiled four
and five times, at 0.3 to 0.4 s each: every new stage changes their type profile, and every compilation inlines a job function, its
codecs and the shuffle writer.

## Options

CPU seconds for `small` on one core with the serial collector, measured on a machine with a load average of about 25. The rows ran
at the same time on different cores, three times.

| flags | CPU seconds |
| --- | --- |
| none | 22.5, 23.1, 23.0 |
| `InlineSmallCode=500` | 19.1, 19.3, 20.0 |
| `FreqInlineSize=50 InlineSmallCode=500` | 14.2, 17.3, 16.7 |
| A: `FreqInlineSize=100 InlineSmallCode=800` | 14.8, 16.2, 19.5 |
| A, `MaxInlineLevel=6` | 16.0, 16.1, 18.4 |
| A, `-UseTypeProfile` | 14.5, 16.2, 18.4 |
| A, no bimorphic inlining | 16.9, 17.6, 20.2 |
| A, no uncommon traps | 16.4, 16.9, 20.1 |
| **A, and C2 thresholds ten times higher** | 14.3, 14.9, 14.9 |

Single runs against 19.1 for no flags: higher thresholds alone 17.6, fewer loop optimizations 20.1, no tiered compilation 22.8.

Each row always had the same core, and cores differed. With the cores rotated and the final code, the best row gave 16.8, 16.3 and
14.6 against 22.5, 19.6 and 23.3. The flags are:

    -XX:FreqInlineSize=100 -XX:InlineSmallCode=800 -XX:Tier4InvocationThreshold=50000
    -XX:Tier4MinInvocationThreshold=6000 -XX:Tier4CompileThreshold=150000 -XX:Tier4BackEdgeThreshold=400000

They have a cost once the code is warm: the map side of a shuffle took 55 to 62 ns per small row, against 37 to 49 in the same runs
without them ([shuffle-data-path.md](shuffle-data-path.md)). So they suit workers with one or two cores and short jobs, and probably
not large workers or a four-hour job, which were not measured.

## Decision

Codecs are generated per record type, but operators are shared classes. The first design cloned each operator's class, to keep call
sites monomorphic and let escape analysis remove rows. It was not built, so this is an estimate: a few nanoseconds per call on 555
million rows is about 10 CPU seconds in total, whereas one more second of compilation per worker is 24. Measure it again for
long-running jobs on large workers, where compilation is negligible. Release 0.5.0 [does so](specialized-operators.md).

## Real workers, and a cache of their own

The shared ahead-of-time cache came from a whole cluster in one JVM. A worker's compilation log showed the result: C2 compiled elliptic
curves, manifest parsing and the class file API, apparently because they had been hot in training. Workers now have their own cache
(66 MB instead of 114), recorded by a real worker process that runs word count and `OperatorTour`, with high C2 thresholds.

Measured: `large`, policy `lineage`, ext4, one run per row on an otherwise idle VM whose host was busy at times. CPU-seconds are sums
over the workers. Wall times vary too much to compare single rows; the C2 column is stable.

| workers | cache | flags | wall | task CPU | C2 CPU | CPU to start a worker |
| --- | --- | --- | --- | --- | --- | --- |
| 24 × 1 | shared | none | 44.0 (first run of the VM), 52.5 (busy host) | 426, 376 | 201, 226 | 3.4, 3.2 |
| 24 × 1 | shared | inlining and thresholds | 26.9 | 350 | 72 | 2.4 |
| 24 × 1 | own | none | 29.2 | 318 | 212 | 1.9 |
| 24 × 1 | own | inlining only | 23.6 | 336 | 103 | 1.8 |
| 24 × 1 | **own** | **inlining and thresholds** | 21.2 | 314 | 68 | 1.7 |
| 24 × 1 | own, trained with default flags | inlining and thresholds | 23.7 | 377 | 87 | 2.1 |
| 24 × 1 | own, profiles ignored | inlining and thresholds | 38.4 (busy host) | 376 | 83 | 1.9 |
| 8 × 3 | shared | none | 26.2 | 384 | 88 | 3.0 |
| 8 × 3 | **own** | **none** | 22.3 | 368 | 87 | 2.1 |
| 8 × 3 | own | inlining and thresholds | 23.6 | 405 | 27 | 1.8 |

So the flags apply only to workers with one or two cores. The guess that varied training profiles would cut C2's time was wrong: 212
against 201 and 226. The cache shortens the start, and the flags save the compilation. The time until a replacement worker finishes
its first task was not measured.

Limited inlining costs warm code. A shuffle of 17-byte rows took 66 and 57 ns per row (map and reduce side), against 43 and 32 with
default inlining, in one run each. On the pipeline under load, default inlining with high thresholds took 18.7, 26.3 and 27.8 s, against
19.6, 21.2 and 24.4 s, with about twice the C2 time.

## Limits that follow the job (0.5.0)

Users had to restore HotSpot's inlining limits for long jobs, and workers with over two cores never had the low ones. On three cores, the one C2 thread was busy for a whole short job,
and a third of the task time was in interpreted or profiled code. Measured worker CPU-seconds for a first job of 2M pairs on 1 × 3, with the variants side by side on a loaded machine, once each:

| Flags | Total | C2 |
| --- | ---: | ---: |
| HotSpot's | 67.6 | 14.4 |
| Thresholds ten times higher | 61.5 | 8.4 |
| That, and low inlining limits | 52.8 | 4.8 |

Warm, specialized code lost 2% to 8% with the low limits. So every worker starts with them, and `InliningLimits` raises them once a job's tasks have run for 5 minutes in the JVM.
A replacement worker therefore compiles little at first. Code that is compiled by then keeps its low limits. **The gain of raising them was not measured on a long job.**

| Way to change the limits | Outcome |
| --- | --- |
| `HotSpotDiagnosticMXBean`, compiler directives | Neither can set these flags. |
| A new JVM for a long job | Not built: it discards the compiled code, and the leader would have to predict the length. |
| **Writing the flags' variables**, found through the tables for the serviceability agent | Built. C2 reads them for each compilation. A failure only logs a warning. |

**The high thresholds were a mistake on several cores.** They went to all workers at first. On a quiet 32-vCPU EPYC VM, the warm pipeline on 3 × 8 then took 694 CPU-seconds against 552 in 0.4.0,
together with [too much specialization](specialized-operators.md#when-it-pays). The copiers of tiny datasets took 3 to 8 s each. The probable cause is that parallel threads contend for the counters of profiled code.
The loaded machine had hidden this, because its threads rarely run at the same time. The thresholds are high only on one or two cores again.

| Further flag, on 1 × 3 with high thresholds | First job | Second job | Outcome |
| --- | --- | --- | --- |
| Thresholds × 0.1 for the package of the generated codecs | 51.5 → 49.9 | 38.9 → 37.1 | Kept |
| `TypeProfileLevel=0` | 49.0 → 48.0 | 33.6 → 34.6 | No gain |
| That, without profiles of casts and inlined calls | 49.0 → 49.3 | 33.6 → 36.2 | No gain |
| A young generation of 32 MB, to stay in the cache | 49.0 → 54.1 | 33.6 → 41.9 | Slower |

## The raised limits are deleted

HotSpot's limits from the start bound what `InliningLimits` could gain. Measured task CPU-seconds of a job's second run on one one-core worker, with the variants side by side, three times:

| Limits | Nightly pipeline, 3M pairs | `aggregation`, 50M rows | `skewed-join`, 50M rows | C2 in the first nightly job |
| --- | --- | --- | --- | --- |
| Low | 36.4, 36.0, 36.5 | 7.1, 7.5, 8.7 | 9.1, 9.3, 12.7 | 5.9, 5.5, 5.2 |
| HotSpot's | 36.9, 34.8, 37.4 | 6.3, 7.0, 8.6 | 9.8, 8.5, 12.7 | 12.8, 10.7, 10.1 |

Only `aggregation` gained in all three runs, by 1% to 11%. That does not justify writing to the JVM's variables. [cold-workers.md](cold-workers.md) has the later thresholds and training.
