# Tails

## Problem

On 400 machines, release 0.4.0 left the fleet idle for 19 s in the middle of the weighted pipeline without faults, and for 63 s under `crash`.
These are the last attempts of each long tail in that night's exported trace (measured, time-scaled).

| Stage | Tail | The last attempt | Cause |
| --- | --- | --- | --- |
| 7 | 7.7 s | A whole task on a new JVM computed for 12.5 s, and was never split. Warm tasks of 9 s were not split either. | Ordinals, new JVM |
| 16 | 7.3 s | Tasks on two new JVMs were first split after 8 s, into parts that each fetched the whole input. | Ordinals, new JVM |
| 55 | 6.5 s | A range had been queued for 0.1 s, and was moved to a worker that had just registered. It fetched the broadcast for 5.3 s, and was split after 2.7 s more. | New JVM, ordinals |
| 17 | 5.1 s | A new JVM fetched for 2.2 s and sorted for 3.7 s before its first report, in a stage of 1.1 s per task. It then served extracts to 24 workers. | New JVM |
| 26 | 4.9 s | A range on a new JVM waited 3.6 s for the broadcast and the jar, and was split after 2.9 s more. | New JVM, ordinals |
| 46 | 4.6 s | Three ranges were moved to new JVMs, as in stage 55. | New JVM, ordinals |
| 8 | 4.1 s | The stage of the first burst. New JVMs fetched for up to 8.5 s. | New JVM |
| 12 | 2.7 s | New JVMs fetched for 24 s. The head that waited for 30 s delayed nothing: it had no slot, and its range ran elsewhere to store pieces. | New JVM |
| 38 | 2.6 s | A retry of 3.4 s was not split, because a part had to take three times a fetch of the whole input. | Ordinals |
| 32, 33, 39, 47 | 1.4 to 2.0 s each | Tasks or ranges of 0.2 s took 1 to 3 s on a new JVM. | New JVM |

So there are two causes. The first guesses, heads and barriers, were wrong: a head gathers in 0.1 to 0.5 s, and all barriers together took under 1 s.
