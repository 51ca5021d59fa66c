# Comparisons with Spark

[docs/reference/performance.md](../docs/reference/performance.md) has the current figures. This file keeps those that they replaced, and what the
measurements suggested.

## Earlier figures

The nightly pipeline at commit 40e53f7, seed 7, on the quiet machine:

| workers × cores | Spotline, seconds | Spark 4.3, seconds | median speedup | worst speedup | busy slots |
| --- | --- | --- | --- | --- | --- |
| 24 × 1 | 30.2, 25.8, 24.6 | 89.0, 91.6, 103.8 | 3.5 | 2.9 | 87% to 88% |
| 8 × 3 | 27.0, 23.1, 26.7 | 80.8, 111.7 (two runs) | 3.6 | 3.0 | 87% to 88% |

A single run on ext4, with freshly allocated page cache, took 48.9 s.

The first indications for the suite and for faults. These are single runs on 8 pinned cores of a busy machine, on ext4, at a quarter of the size. They are not controlled comparisons.

    benchmarks/compare_suite.py --scratch DIR --results suite.json --shape 2x3 --size-divisor 4 --rounds 1

| workload | rows | Spotline, seconds | Spark, seconds | speedup | speedup at a tenth of the rows |
| --- | --- | --- | --- | --- | --- |
| `sort` | 10M | 2.81 | 5.11 | 1.8 | 1.8 |
| `sort-spill` | 10M | 3.13 | 10.5 | 3.4 | 2.5 |
| `skewed-join` | 25M | 1.78 | 7.35 | 4.1 | 3.6 |
| `aggregation` | 25M | 1.41 | 5.67 | 4.0 | 3.7 |
| `iterative` | 125,000 | 2.97 | 15.7 | 5.3 | 3.8 |
| `small-files` | 250,000 | 0.36 | 1.40 | 3.9 | 5.3 |
| `trivial` | 1 | 0.06 | 0.25 | 4.4 | |

The geometric mean is 3.5, and ten times the rows took at most 3.4 times as long. At this size `sort-spill` does not exceed the heap.

    benchmarks/compare_faults.py --scratch DIR --results faults.json --shape 6x1 --pairs 4000000 --rounds 1 \
        --time-scales spark --spark-t0 110

Time-scaled (S = 82, from an assumed Spark T₀), with a store cap of 15.7 MB/s: Spotline took 42.5 s under `crash` and 35.5 s under
`peak`. Spark, through `s3a://`, had finished in neither mode when it was stopped at four times those times.

The first profile for the roofline: a quarter of `large` on six one-core workers under other load, multiplied by four.

| CPU-seconds | limit | measured | ratio |
| --- | --- | --- | --- |
| Inflating | 14 | 16 | 1.2 |
| Parsing | 2 | 11 | 6 |
| Encoding and decoding records, as one copy of 67 GB | 7 | 63 | 9 |
| Scattering, sorting and table lookups, as copies | 5 | 88 | 18 |
| Writing and reading partitions, with checksums and digests | 19 | 57 | 3 |
| Transferring 21 GB of shuffle input and 29 GB of copies | 51 | 183 | 3.6 |
| The job's functions, taken as they are | 74 | 74 | |
| Operators | 0 | 43 | |
| JIT compilation | 0 | 151 | |
| Control messages, uploads, garbage collection | 0 | 51 | |
| **Total** | **172** | **737** | **4.3** |

## The sort

The sort has the suite's lowest speedup. The guess was that storing the input before sampling it is the cause. At 40M rows on 8 × 3,
measured in the two runs of 4.01 s:

| stage | wall, seconds | slot-seconds |
| --- | --- | --- |
| Read, store and sample | 0.76, 0.79 | 16.9, 17.3 |
| Quantiles | 0.06, 0.06 | 0 |
| Shuffle by range | 1.15, 1.24 | 22.5, 24.5 |
| Sort and write | 1.94, 1.82 | 32.3, 30.1 |

So the first stage is a fifth of the time, and its parsing would remain. A profile at 10M rows under load is flat: 26% compilation,
7% first access to sorted entries and their decoding, and no other method above 3.3%. Nothing was changed.

| option, not built | why not |
| --- | --- |
| Sample in a pass of its own, as Spark does | It reads the input twice from the capped store, and runs the functions before the sort twice. |
| Sample the start of each split, or a few splits | Sorted files, which are common, give boundaries that send most rows to a few tasks. |
| Store encoded entries, so that the range stage only copies them | It saves one decoding and encoding, under 8% of the profile, and stores 18% more. |

The last stage's slots are busy for only 1.3 of its 1.9 s. Outside the slot, a task fetches its input, and reads its part file twice
more: to verify it and to copy it to the output directory. Those two passes are the next thing to remove.

## Faults

At Spotline's time scale, `crash` gave speedups of 2.8, 3.3 and 3.2 (e2ca2a8, cold start, time-scaled). Spotline took 2.0 to 2.4 times
its T₀ of 20.1 s, with 49 to 61 revocations among 24 slots, two leader changes and 819 to 1,018 rebuilt partitions. A replacement
worker's start and compilation do not shrink with S; [small-fleets.md](small-fleets.md) has that analysis. Spark's `lineage` mode
finished in 133 to 142 s, partly because the trace ends after 64 s. A trace that lasts as long as Spark's run would be the fairer
comparison, and was not tried.

Spark's `checkpoints` mode finished in none of the 12 runs, although it is the better mode with an unthrottled store. At 78 MB/s, all
six runs were stopped while computing `placed_pairs`. The stop factor was lowered to 3.3 at Spotline's time scale to shorten the
measurement.

The last figures of `compare_faults.py`, time-scaled and from before release 0.4.0: the nightly pipeline on 24 × 1, with three trace seeds and no revocation history. Spark gets its better
mode, and never loses its driver. `>` marks runs that were stopped.

| Time scale S, from the speed of | Trace | Spotline, seconds | Spark 4.3, seconds |
| --- | --- | --- | --- |
| 101, Spark | `peak` | 41.0, 29.4, 30.4 | >164, >118, >122 |
| 101, Spark | `crash` | 34.1, 31.7, 33.9 | >136, >127, >135 |
| 448, Spotline | `peak` | 35.8, 35.6, 37.2 | >118, >117, >123 |
| 448, Spotline | `crash` | 47.8, 41.0, 43.7 | 133, 135, 142 |

At S = 101, Spotline ends before the bursts. At S = 448, the trace ends after 64 s, so Spark runs half of its time without faults.

## The suite before release 0.4.0

On 8 × 3, Spotline had 7.7 times Spark's speed on `small-files`, 4.0 on `aggregation`, 2.1 on `sort`, 3.7 on `skewed-join` and 4.6 on `iterative`.
