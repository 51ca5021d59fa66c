# Cache misses in the operators

**Problem.** After [column blocks](column-blocks.md) and [the cut](specialized-operators.md), scattering, sorting and table lookups took 62 of the nightly pipeline's 418 CPU-seconds,
and a quarter of the suite's. Most samples were on single loads and stores.

All figures are measured. *Shared* is a 32-vCPU EPYC VM with a load of 40 to 190, where the variants ran at the same time, once each. Equal code differed by 5% in total there,
so each change is judged by the samples of the methods that it replaces. [performance.md](../docs/reference/performance.md) has the times on a quiet machine.

## The machine's limits

Nanoseconds per random access, from a C program on the shared machine:

| Array | Dependent loads | Independent loads | Independent stores |
| --- | ---: | ---: | ---: |
| 256 KB | 4.7 | 0.9 | 0.9 |
| 4 MB | 156 | 2.5 | 1.3 |
| 64 MB | 158 | 10.1 | 4.4 |

So there is in effect no third cache level, and stores overlap their misses twice as well as loads. Java has no prefetch instruction. The second level does not keep a table either:
a row allocates about 120 bytes, so 8,000 rows replace its megabyte. Without its batches, the combiner takes 87 ns to find a key among 8,000.

## Each change by itself

CPU-seconds on the shared machine. The suite's jobs have their larger size, the pipeline 6M pairs, and TPC-H scale factor 3.

| Change | Measured on | Before | After | Of a total of |
| --- | --- | ---: | ---: | ---: |
| The scatter reserves, touches and copies in three loops | Nightly pipeline | 7.0 | 4.0 | 122 |
| | `aggregation` | 2.9 | 2.0 | 22 |
| Short sorted entries are prefetched by storing their common header | `aggregation` | 1.6 | 0.6 | 22 |
| Bit packing counts rows, so that C2 unrolls its loops | `aggregation` | 1.8 | 1.0 | 22 |
| The integer parser does not branch on 8 digits | `aggregation` | 2.4 | 2.0 | 22 |
| A bitmap with ranks for dense keys of a broadcast table | TPC-H | 3.1 | 1.8 | 54 |
| No copy of SQL's rows at the cut | TPC-H | 1.7 | 0.1 | 54 |
| Snappy decodes a literal and its copy from one word | TPC-H | 8.5 | 7.4 | 54 |

The totals gained less, because a stall that is removed partly returns at the next one: 22.0 to 21.4 for the stores, and 54.0 to 49.2 for TPC-H.
In five of nine runs of `iterative-join`, C2 had not inlined the allocation behind a constructor's method handle, and decoding took 5.6 instead of 1.9 of 66 CPU-seconds.
The launcher now forces it. Neither of two further runs had the call.

Not timed alone: offsets from a common length, no estimator or copier call for types of a fixed size, and specialization by the records so far instead of a forecast.
The forecast had specialized a stage of 12.5M rows when a task with a low index ran late.

## On a quiet machine

35a798fa against 0.4.0, three alternating runs with a new seed. The second job of the pipeline took 388 against 554 CPU-seconds (0.70; a single run before these changes gave 0.71).
Scattering, sorting and lookups fell from 62 to 53 of about 400, which is **within the spread of the baseline** (531 to 583). The first job on 8 × 3 was 1.24 times as fast; the earlier 1.32 was one run.

Before these changes (dd175781, second job, medians of three), only `iterative` was slower than 0.4.0, with 3.37 against 3.14 s; it now takes 2.93 against 3.09.
Not rerun against 0.4.0 since then: `multi-join` (1.41 against 1.42), `iterative-join` (4.35 against 4.96) and `sort` (3.18 against 3.58).

## Roofline

The limits in [performance.md](../docs/reference/performance.md#roofline) are for a job whose tasks inflate 11.5 GB, write about 25 GB of records and read 38 GB, while about 10 GB cross sockets. They
use one core's rates in GB/s: inflation 0.85, a newline scan 6.5, `memcpy` and XXH3 10, CRC32C 28, a file write 2.7, and both ends of TLS 0.9. No engine method has over 4% of the samples.

## What failed

| Attempt | Result |
| --- | --- |
| Dividing a bucket above 512 KB into ranges of hashes that fit the cache, before sorting (3a65631a) | Its two copies cost what the misses had for rows of 25 bytes. The pipeline's sorts took 7.2 instead of 5.6. Buckets of 50 MB were not measured. |
| A scatter with an array reference per record, and four overlapping words per copy | No gain: 10 ns per row, bound by instructions. Addresses in a `long[]` and a copy of 32 bytes take 8.5. |
| Tags in a join's slots, probes without branches on loaded data, and a list of the matches (3a65631a) | 4.5 instead of 4.9 in `skewed-join`, and 8.3 instead of 8.9 in `iterative-join`. That is 1% of each job, for 80 lines. |
| Stores as the prefetch of a join's matches | The miss moved to the decoder, which follows too soon. |
| Half as many slots in the combiner; its batches from 256 keys | 7.3 instead of 7.0; 5.4 instead of 4.7 |
| Snappy's pairs with arithmetic instead of a table | As slow as before on numbers: 6 ns per value, against 4.8 with the table |
| Copying short sort keys character by character, for Parquet per key | The stall moved to the next reader of those bytes. |
| Specializing every stage, also with HotSpot's inlining limits | 0 to 9% less at 100M rows per worker, and more compilation |
| `PREFETCHW` or 512 bytes for allocation; `MaxVectorSize=32`; `LoopMaxUnroll=4`; `UseCondCardMark`; no range check elimination | Within the noise, or slower |

## Wrong guesses

- That cache-resident partitions would beat a sort with prefetching. On this machine, a copy to memory costs as much as an overlapped miss.
- That allocation is expensive by itself. It takes 2 ns per object; its cost is the tables that it evicts.
- That megamorphic calls matter. Their stubs take 4% of the pipeline.

## Open

- The goal of 0.65 needs 28 CPU-seconds less. No engine method has over 4% of the profile, and no remaining idea is estimated above 2%.
- A stage of one empty task takes 8 to 13 ms on the quiet machine, and DuckDB's whole round of `iterative` 17.
- The combiner takes 80 ns per row of `iterative-join`, a quarter of the job, since each accumulator is an object in a cache line of its own. Encoded accumulators would be dense,
  but would run a record's constructor once more per merge, which job code can observe.
- XXH3 takes 1.7% of the pipeline at 4.6 GB/s. Two CRCs would be five times as fast, but change every digest.
- Finding the rows of a block without entry headers takes 1%, although the writer knew them.
