# The speed of SQL

The targets: TPC-H at scale factor 30 on 24 cores within 2.5 times DuckDB and 3 times as fast as Spark SQL; an interval join 3 times as fast as Spark with bins; a small query in under 1 s.
All figures are measured. A *job's* time runs from submission to commit, and a *command's* includes the client's JVM and its planning. The peers plan in a warm process.

## Results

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

1. The client's 1.5 s, which exceed most jobs.
2. A combiner takes over 100 ns per row with string keys (Q1, Q16). Dictionary indexes could be the keys.
3. One thread builds a key set or a table while the worker's other slots wait: about 0.1 s per TPC-H query.
4. A final sort takes three stages of 10 to 20 ms, and a shared plan one more before its shuffle.
5. Sorting batches of reads before the interval lookup.
6. A worker prefetches whole splits from S3, including unused columns. Reading only the needed chunks requires concurrent requests.
7. `toString` of generated records uses reflection, so reuse treats their stages as opaque.
