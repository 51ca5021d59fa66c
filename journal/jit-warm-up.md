# JIT warm-up, and why operators are not specialized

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
long-running jobs on large workers, where compilation is negligible.
