# The plan of the nightly pipeline

**Problem.** The specification marks more than 20 shuffles. The example must stay plain user code, be comparable with the Spark
baseline, and fit workers with 4 GB of memory at 200M pairs.

All figures are measured at `large`, seed 1, in single runs on a shared 32-core machine, except where marked as estimates. Row
counts and bytes are exact; times are indications. Spotline's are from the in-process runner with 10 threads.

## Choices

| choice | alternative | evidence |
| --- | --- | --- |
| Stage 22 groups by (sample, tile) | By (sample, start, end), as the Spark baseline first did | Overlapping reads share a partition, so combiners work. Shuffled rows of stage 28: 13.0M against Spark's 24.0M; of 31: 4.3M against 47.3M; of 39: 1.4M against 24.0M. The Spark baseline now has the same partitioning. |
| A fragment's row holds its observations | A shuffle by pair for stages 33 and 37 | Spark shuffles 13.4M rows for 33, and the fragments again for 37. Not built both ways. |
| One co-group for stages 7, 8 and 10 | A broadcast anti join, then a join | The 20M reference k-mers are extracted and shuffled once instead of twice. Not built both ways. |
| One-hot nibbles in `long[]` | Codes 0 to 4 in `byte[]`, as for Spark | 80 bytes instead of 75 per read. Reverse complement is `Long.reverse`, and a comparison is an AND per 16 bases. |
| 4 bits per base | 2 bits and the indexes of N | It would nearly halve five shuffles, but the gain would not be the engine's. Not built. |
| Site tables with one sorted `long[]` per tile | One broadcast row per site | The five broadcast tables take 26 MB. Estimated for 200M pairs: 0.4 GB of heap, against over 1 GB as objects. |
| Known site names are shuffled in stage 42 | Broadcast | 3.3M strings per worker at 200M pairs (estimate), for a stage of 2 core-seconds at `large`. |

## Profile

The job took 349 core-seconds and wrote 25 GB of uncompressed partitions, against 2,069 core-seconds of task time for the first
Spark baseline on 24 workers. These are not like for like: the runner has one JIT and no network. The example's own methods were
the top frame of 15% of the Java samples, led by `Bases.getWord` and `Bases.packLetters` at 2% each. The largest stages were 1 and 2
(59 core-seconds), 11 to 15 (57) and 10 (47).

## Known cost

The broadcast tables grow with the input. With input in proportion to the fleet, each worker's share of the work is constant while
the tables that it loads are not: at 1,000 workers and 200M pairs, about 0.33 GB of tables against 0.3 GB of its own partitions
(estimate). Above a limit, the engine now partitions them; see [large-lookups.md](large-lookups.md).
