# Splits of short tasks on a large fleet

## Problem

The weighted pipeline has chains of small stages, in which 400 workers are idle for 2 to 5 s at a time. Their tasks take 0.1 to 0.3 s, yet most were split into six or more parts. Measured in two `crash` nights, of 0.5.0 and of c0b59a52:

| Stage | Tasks | Divided | Attempts | The last undivided task's end | The stage's end |
| --- | --- | --- | --- | --- | --- |
| 34 | 76 | 39, 73 | 394, 555 | 0.41, 0.28 s | 1.33, 0.93 s |
| 40 | 102 | 37, 59 | 309, 418 | 1.12, 0.39 s | 1.36, 1.81 s |
| 63 | 67 | 40, 62 | 378, 390 | 0.58, 0.18 s | 1.21, 0.90 s |
| 32 | 711 | 0, 17 | 1,010, 777 | 5.59, 1.31 s | 5.59, 2.34 s |

The tasks of a stage have about equal input, and most of the examined parts computed for under 50 ms. Each JVM runs at most two tasks of such a stage, so its first forecast measures the interpreter and the generation of codecs.
In the second night, stage 32 ended with two tasks on new JVMs. Their parts took 10 to 40 ms, and one head then gathered for 0.6 s. In the first, it was [queued behind stage 59](bugs/new-leader-releases-deferred-stages.md).

## Decision

`ShortTaskRule` splits no whole task before it has run for as long as a round of splits takes: 1 ms per worker, and at most 0.4 s. The rule ends once the stage's finished tasks are longer than that on average.
If they are shorter, a new JVM waits four times as long, and an idle older worker repeats its task meanwhile. Below about 50 workers, the first report comes later anyway.

| Option | Why not |
| --- | --- |
| Bound the first forecast by the attempt's age | A task of 0.1 s still gets three parts, and a long one needs more rounds. |
| Never divide stages with short tasks | One long task among short ones would set the stage's time. |

[An earlier computation](part-sizes.md#tried-for-the-tails-under-crash-without-a-gain) found undivided short stages slower. It added each part's time to its head, but most of that time is the part's own cold start.

## Results

**The gain is not measured.** The table bounds it by 1.8 and 3.8 s per night; the undivided tasks were the fastest, so expect less. A stage with a few long tasks starts its splits up to 0.35 s later.

The simulator has no cost for a stage's first task in a warm JVM. On 400 workers it gives 314.7 s instead of 315.9 s without faults, and 426.8 ± 2.7 s instead of 425.8 ± 3.7 s under `crash` (11 nights).
On 200 real workers without revocations, there is little to gain: before this rule (92f4ca30), each of these stages ended at most 0.15 s after its last undivided task.

## What remains at a barrier

In the second night, eleven stages with heads ended 3.9 s in all after their last computation. A head gathers in 0.03 to 0.15 s in the median, and in 0.06 to 0.9 s on a JVM younger than 40 s.
The last attempts have no common cause: a head that was lost in the last two seconds, a slow first request to a new peer, or a new JVM. Each costs 0.3 to 1.7 s.
