# The speed of SQL

The targets: TPC-H at scale factor 30 on 24 cores within 2.5 times DuckDB and 3 times as fast as Spark SQL; an interval join 3 times as fast as Spark with bins; a small query in under 1 s.
All figures are measured. A *job's* time runs from submission to commit, and a *command's* includes the client's JVM and its planning. The peers plan in a warm process.

## With planning on a worker

At 1075566c, on an otherwise idle machine with 32 AMD EPYC cores, one worker with 24. A *request's* time runs from the REST submission to the commit, and includes the planning.
The engines alternate per query. DuckDB and Spark were slower than the time limits assumed, so **TPC-H has two warm rounds and the interval join one**, not three.

| TPC-H at 30, geometric means | Job | Request | DuckDB | Spark | Request ÷ DuckDB | Spark ÷ request |
| --- | --- | --- | --- | --- | --- | --- |
| Warm-up | 1.251 s | 1.646 s | 0.590 s | 5.259 s | 2.79; worst 9.1 (Q1) | 3.20; worst 1.83 (Q7) |
| Round 1 | 1.010 s | 1.319 s | 0.572 s | 4.558 s | 2.31; worst 6.0 (Q16) | 3.46; worst 1.58 (Q6) |
| Round 2 | 0.974 s | 1.274 s | 0.559 s | 4.461 s | 2.28; worst 5.5 (Q16) | 3.50; worst 1.94 (Q7) |

All rows were DuckDB's. Each query also ran as a command between the requests, but those times were not kept.

| TPC-DS at 2, at 59c5aa98 | Job | Request | DuckDB | Spark | Request ÷ DuckDB | Spark ÷ request |
| --- | --- | --- | --- | --- | --- | --- |
| All 103 texts, one round without a warm-up | 0.415 s | 0.726 s | 0.087 s | 1.909 s | 8.3; worst 36 (Q2) | 2.6; below 1 for Q1 (0.71), the cluster's first job, and Q60 (0.97) |

All rows were DuckDB's. At this scale, the 0.3 s before a job alone are 3.6 times DuckDB's time.

| Other cases | Spotline | Spark with bins |
| --- | --- | --- |
| 100 million sorted reads: warm-up, round 1 (jobs) | 3.00, 2.96 s | 7.33, 10.32 s |
| The same reads in random order | 6.72, 5.05 s | 12.13, 10.86 s |
| 25 rows, median of 5 | job 0.20 s, request 0.39 s, command 1.21 s | |

**Where TPC-H's time goes** (round 2, the sum of 22 requests). The jobs take 25.0 s, and about 0.3 s per query precede them. The tasks' user CPU time is 322 s, so 13.4 s on 24 cores is the limit for this code.

| Part of the jobs | Seconds |
| --- | --- |
| Slots are computing | 18.3, of which 4.9 are not user CPU time: waits for a table or key set, system time and garbage collection |
| Fetching inputs and the job's jar | 3.1 |
| Tails of stages | 1.9 |
| Barriers | 1.7, for about 10 stages per query |

The slots of Q3, Q16 and Q21, which have the largest key sets and tables, use a core for only half of their computing time. Those of Q1 do for 93%.

| Change, on a loaded machine | Gain |
| --- | --- |
| **The planner hashes no local file.** It pinned inputs as a submission does, with up to 256 MiB of digests per table, and used none. | 0.29 to 0.13 CPU seconds per TPC-H query at scale factor 3 |
| **Interval nodes of 256 entries** in groups of 16, instead of 16 entries. A probe missed the cache for each small node's object and arrays. | Below |
| Reverted: a parallel stage extracts the keys of a large key filter, so that the one thread decodes only longs | 0.24 to 0.16 s for 3 million keys, and 4 MB broadcast instead of 63. But the stage took 0.5 CPU seconds, and the join's own filter returned. |
| Reverted: the optimizing compiler in the planner | 3 to 5 times the CPU time in the first 12 queries; later ones were not measured |

| 10 million unsorted reads, three concurrent runs each | 16 entries | 64 | 256 |
| --- | --- | --- | --- |
| User CPU seconds of the job | 16.9 to 20.2 | 13.3 to 13.9 | 11.4 to 12.0 |
| Wall seconds of the probes with a heap of 450 MiB, one run | 40 | | 111 |

The last row is the price: a table beyond the heap is mapped, and each lookup decodes whole nodes. The column for 16 entries also lacks later changes to other operators; the profile's search fell from 13.5 to 7.8 s.

## Unsorted reads

The search of a leaf took 40% of the join stage's samples, the leaf's object 8%, and the matches' rows 17%. A pointer chase on the loaded machine took 14 ns per load within 1 MB and 148 ns within 4 MB,
so a shared L3 cache saves nothing, and the cost is the number of misses that depend on each other: the node's object, its array, each group, and each row.

| One thread probes a million features at a load of 80 to 120; concurrent runs | CPU ns per unsorted read | The previous nodes beside it |
| --- | --- | --- |
| Bounds rounded to 15 bits and compared without branches, in a record with one array | 715 to 874 | 561 to 858 |
| The same, with the array as the node | 629 to 822 | 546 to 1,117 |
| **The same, and a leaf's whole index of 1.6 KB is prefetched** (three further runs) | 465 to 604 | 675 to 863 |
| The same, without reading the parent's entry (not built) | 552 to 686 | 768 to 947 |
| The same, without reading any entry, as a bound | 257 to 416 | |
| Only the root, as a bound | 43 to 69 | |

**A wrong guess:** that an index of 6 MB instead of 24 would stay in the cache. It only gains when its loads overlap. Sorted probes went from 78–99 to 87–113 ns.

| The worker's CPU seconds for 10 million reads: three alternating warm rounds, load 65 | 1856df2f | b99994dd |
| --- | --- | --- |
| Unsorted | 15.6, 13.6, 12.9 | 11.4, 9.3, 9.3 |
| Sorted | 6.4, 5.8, 6.1 | 5.8, 6.0, 5.6 |

The round before those took 13.8 and 13.1 s unsorted. The rows were those of bedtools, and 1.6 million pairs had the same order in both versions. A mapped table was not timed again.

| 100 million unsorted reads (ten copies of 10 million), 12 slots, load 96 to 200 on 32 cores | Warm-up | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- | --- |
| Job at b99994dd | 12.1 s | 8.7 s | 13.9 s | 12.8 s |
| Spark with bins | 20.4 s | 25.1 s | 31.7 s | 51.3 s |
| Ratio | 1.7 | 2.9 | 2.3 | 4.0 |

The load varied too much for these to decide the target of 3, and **the comparison on an idle machine has not been repeated**. Scaling its 2.2 by the CPU time would give 3.0.

**What remains** is one miss for the leaf's index and one for each match. Only a lookup of several reads at once can overlap those. It is not built: `PositionGate` assumes that a record's output
is complete before it admits the next. An operator that holds records back would have to be flushed at each step, boundary and range end, and the order of counters and rejected records would depend on where those fall.

## Earlier results, with planning in the client

`benchmarks/compare_sql.py`, on an otherwise idle machine with 32 AMD EPYC cores, one worker with 24. **Each case ran once**, not three times.

| Case | Jobs | Commands |
| --- | --- | --- |
| TPC-H at 30, after a warm-up round, ÷ DuckDB 2.0 (geometric mean; with a profiler attached) | 2.35; worst 4.4 (Q16) | 6.2 |
| Its Q1 to Q5 in the warm-up round, Spark 4.3 ÷ Spotline | 4.3; worst 2.9 | 2.1 |
| TPC-DS at 5, the first 66 texts, without a warm-up, ÷ DuckDB | 4.5 | 18 |
| The same, Spark ÷ Spotline | 3.6; none slower | 0.88 |
| 100 million sorted reads and a million features, in the warm-up round | 2.74 s against Spark's 8.69 s | |
| The same reads in random order | 5.6 s; Spark's time was not recorded | |
| 25 rows, on a running cluster with the ahead-of-time cache | 0.2 s | 1.7 to 2.4 s |

Spark's TPC-H run ended at Q6, whose `decimal '0.06'` it does not parse; the text is corrected since, and Spark analyzes all 22. A time limit ended the other two runs. The interval join gave the counts and id sums of bedtools' pairs.

## Changes

At scale factor 10 on 8 cores of a machine at load 60 to 110, so only CPU time compares. The first three were measured together: the workers' CPU time fell from 4.6 to 2.7 times DuckDB's.
Each names the query that shows it most clearly.

| Change | CPU seconds |
| --- | --- |
| **Key filters.** The smaller side of a join runs first, and its keys filter the other side's scans, through aggregations and other joins. | Q17: 23.3 to 5.6. Q4: 14.2 to 7.5. |
| **Late decoding.** A column is decoded only for the rows that earlier filters kept, the most selective first. A condition on strings is evaluated once per dictionary entry. | Q6: 5.2 to 3.1. Q19: 9.1 to 4.8. |
| **Decimals as longs.** The footers' bounds show which products fit a long. A sum has up to three limbs that cannot overflow. The arithmetic stays checked, so wrong statistics give an error. | Q1: 46.4 to 18.5 |
| Equal aggregations run once. | Q15: 12.2 to 7.5, with the above |
| An own Snappy decoder, since the library took 36% of nine queries. | See below. |
| Broadcast tables without a sort; no join filter behind a key filter; scalar subqueries in the join order | Not measured alone |

| Snappy, ns per value | aircompressor | libsnappy | Own | Own, without branches |
| --- | --- | --- | --- | --- |
| Random 64-bit integers | 17.3 | 14.0 | 8.4 | 12.3 |
| Comments of 50 bytes | 87 | 75 | 79 to 86 | 53 |

Numbers are read more often, so only the first loop remains.

A key set is a bitmap below 2^28 and a Bloom filter elsewhere. It is built in one pass, and depends on neither the keys' order nor memory.
Conditions are data, not functions: job code before the division's gate would need a digest of every row.

## Wrong guesses

- **That the estimates were good enough for a larger broadcast limit.** Q21 broadcast 7 million rows, estimated at 200,000, and 24 slots waited 2 s for the table. A sparse key's range overstated its values
  4 times, and `<>` was taken to keep a quarter. Both are corrected. A choice from the actual size would be safer, but changes the order of rows.
- **That an ahead-of-time cache would meet the 1 s.** With it, the main thread takes 0.8 s of CPU time: 0.15 in picocli, whose classes the cache does not hold, 0.16 to identify the stages, 0.17 for the first requests
  (now concurrent), and 0.09 to compile. On the idle machine even `spotline --version` took 0.75 s, and the query's 1.8 s are not explained by that profile. Only planning in a running process will be well below 1 s.
- **That a tree would suit unsorted reads.** Each read misses the cache several times per leaf, and costs 1.1 µs.

## Open, in the order of the expected gain

1. One thread builds a key set (75 ns per key) or a table while the worker's other slots wait: up to 4.9 of TPC-H's 25 s. The waiting slots would have to decode blocks for it.
2. The 0.3 s before a job. At scale factor 3 the leader takes 55 ms of CPU time to hash 256 MiB of local inputs, which are part of the cache's key, and the planner 50 ms to identify the stages.
3. Unsorted reads still take 0.35 µs more CPU time each than sorted ones; see above.
4. A combiner takes over 100 ns per row with string keys (Q1, Q16). Dictionary indexes could be the keys.
5. A worker prefetches whole splits from S3, including unused columns. Reading only the needed chunks requires the footer before the prefetch, and concurrent requests.
6. A final sort takes three stages of about 10 ms, and a shared plan one more before its shuffle.
7. `generate_series` has up to 1,024 tasks, like `range`, and so has its result that many files. Fewer tasks would serialize a short series that feeds expensive work.
8. `toString` of generated records uses reflection, so reuse treats their stages as opaque.

## The small query on an idle machine

`measure_small_query.py --queries 12 --api` at f58542db, once: as a command, a median of 0.96 s, 2.65 s for the first and 1.29 s for the worst other; as a request 0.40, 0.41 and 0.46 s.

## The interval join on an idle machine

Measured at dd0a705c with `compare_sql.py --suite intervals --skip-command`, pinned to 24 of 32 cores. Three clusters each had a warm-up and three alternating rounds.
Every round had the counts and sums of ids per feature that bedtools 2.30 gives, for 80,918,065 pairs. Single pairs and Spark's rows were not compared.

| Reads | Spotline, s | Spark, s | Ratio of medians | Single rounds | With Spotline's planning |
| --- | --- | --- | --- | --- | --- |
| Sorted | 2.36 to 2.70 | 6.51 to 8.56 | **2.88** | 2.43 to 3.48 | 2.71 |
| Unsorted | 3.74 to 4.50 | 10.05 to 14.56 | **2.52** | 2.31 to 3.26 | 2.36 |

**Both miss the target of 3.** The earlier 3.5 for sorted reads was one round without pinning. These runs were not profiled, so nothing shows that the target is out of reach.
