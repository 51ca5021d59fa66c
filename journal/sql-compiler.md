# Compiling SQL to a job

All figures are measured, on a machine of 32 cores that other work shared.

## How much of Calcite

The plan was Calcite's parser, validator and rules. Only the parser remains. The targets that decided it: a small query in under 1 s, and PostgreSQL's semantics.

| One correlated query in a new JVM, load 11, three runs | Parse | Names, types and plan | Rules |
| --- | --- | --- | --- |
| Calcite | 0.33–0.35 s | 1.12–1.34 s | 0.17–0.25 s (two rules and the decorrelator) |
| Calcite with an ahead-of-time cache | 0.05–0.06 s | 0.44–0.54 s | 0.09–0.10 s |
| Own binder and optimizer, no cache (TPC-H Q17 and 8 views) | 0.53–0.62 s | 0.30–0.50 s, with the footers and the store's client | 0.03–0.05 s |

Calcite's validator also refuses `date - date` and `date + 1`, and types `sum(int)` as `INTEGER` by default, so the typing rules had to be written anyway. Both of its
decorrelators had given a wrong answer in the earlier study. The binder instead uses the general unnesting of Neumann and Kemper, with a shortcut for equalities.
The price is the `bind` package, and Calcite's rules are not available to later tuning.

The Babel parser has traps too, which `Script` avoids by respelling tokens: it casts all of `a + b::int`, and binds `&` tighter than `+`. It gives a comma the precedence
of `JOIN`, which `FromBinder` undoes. It does not parse `SELECT 1 WHERE ...`, `DISTINCT ON`, `GROUP BY ALL` or `|`.

## Class files instead of source

javac takes 3 s cold, and Janino has no records. `java.lang.classfile` writes Q17's jar of 48 KB in 0.10–0.15 s cold, and no text of a query is ever parsed as code.
The jar includes the runtime classes that it uses, so workers need no SQL module, and an upgrade cannot change a running query. Their code is therefore compiled anew by the JIT for each job.

## Smaller decisions

- **Aggregates are folds** of a state expression with an associative method. `count`, `avg`, `FILTER`, `DISTINCT`, grouping sets, windows and scalar subqueries reduce to those, so an empty correlated `count` needs no special case.
- **Decimals** of up to 18 digits are longs, and wider ones `BigDecimal`, which cannot overflow. A pair of longs would be faster; only `Casts`, `Arithmetic` and `SqlType` choose the representation.
  A quotient is a `DOUBLE`, since PostgreSQL's has a variable scale. It divides the unscaled values, so `0.3 / 0.1` is 3.
- **A wrong guess:** that a view could be inlined for each reference. The copies are pruned separately, so a `LIMIT` or a floating-point sum can give them different rows.
  Reading the code showed this, and no comparison did. `Sharing` computes such plans once.
- **Parquet** has its own batch decoder for plain and dictionary pages, and parquet-column for the rest. In the study, parquet-hadoop read a third of DuckDB's rows per second, and Trino's reader needed 81 jars.
- **`overlapJoin`** sorts the right side into the leaves of a B-tree. Fixed bins would copy long intervals, and a sweep per contig cannot be divided.
  Outer, semi and anti joins read their left side twice.
- **Sketches** count bounded cells with the ordinary combiner. A mergeable array per row would copy kilobytes for each.

## Answers

| Comparison | Result |
| --- | --- |
| TPC-H at scale factor 0.02; TPC-DS at 1, in Spark's 103 texts | All equal to DuckDB's. TPC-DS rows are compared without their order. |
| 1,700 seeded random queries | One was refused, because `define` exceeded 64 KiB; it is now split. The others were equal. |
| 5,118 queries sampled from 15 files of sqllogictest, against DuckDB | 5,113 equal, none refused; DuckDB refused 5 |
| 10 million reads with a million features, as BED | The 8,236,367 pairs of bedtools 2.30. One run: 7.5 s on 4 cores, against 66 s for `intersect` on one core without sorted input. |
| Q3, Q9, Q13, Q18, Q21 and floating-point sums at scale factor 3, as one script | The same bytes on one worker with 512 MiB, and on 6 under `crash` at time scale 100 (2 revocations, 32 rebuilt partitions) |

Probing operators by hand found the precedence of `&`, which no corpus had. Writing the cache's training query found that of `||`, which Calcite binds like `*`.

| Later comparison | Result |
| --- | --- |
| `check_sql_bytes.py`: all 22 TPC-H queries at scale factor 3, and all 103 TPC-DS texts at 2 | Equal bytes on one slot with 512 MiB, on 24 slots, and under `crash` (25 and 4 revocations) |
| The same check at 1856df2f, after the changes to operators, planning and division; and `compare_sql.py` on those inputs | Equal bytes (16 and 18 revocations), and all rows equal to DuckDB's, without their order |
| TPC-H at 30 and TPC-DS at 2, after the tuning | All rows equal to DuckDB's, without their order |
| 1,200 further seeds near overflow | One differs: DuckDB adds the constants of `(b + c1) + c2` first, and so misses an overflow that PostgreSQL reports. |
| 1,000 seeds with a key filter wherever one is valid, and shuffles from 12 rows (two edited constants) | All equal |
| BAM and VCF records with a contig and position 0, with and without an index | Equal. An unmapped read with a CIGAR was not: its end is now its position, as in htslib. |

`LogicTestCorpus` sampled 40,159 of sqllogictest's 5.5 million queries: up to 60 from each of 616 files, 1,000 from each of `select1` to `select4`, and 100 from `select5`.
39,698 were equal to DuckDB's without their order, and none differed. Spotline refused 8, all with `IN ()`, and DuckDB 453. DuckDB could not create the tables of one further file.

**A correlated plan is shared too.** The decorrelator pushes its domain into a shared plan once, and gives each use its own copies of the correlated columns.
`IN` over such a plan is one aggregate, since two joins would each have a domain. Breaking ties by all columns would also work, but prevents pruning and needs an order for lists.

**Ambiguous CSV files are refused.** `gene,2023,2024` is a header and `chr1,1,30` is data, and a line of separators is padding or a row of nulls. Any guess loses or adds a row silently.
A first line of only text was at first always a header, which lost a row of a file without one. Now the file must show its header, with text above every column of another type, or the query must state it.
The alternative, a header unless stated, also loses `chr1,1,30`. The price is `header => true` for a file of only text or without rows.

## A first timing

TPC-H at scale factor 3 from DuckDB's Snappy files. One running worker with 4 cores alternated with DuckDB 2.0 on 4 threads, whose second execution counts. Nothing is tuned, and Spark was not run.

| Round | Load | Jobs | With the client | DuckDB | Jobs ÷ DuckDB, geometric mean |
| --- | --- | --- | --- | --- | --- |
| 1 | 22–33 | 41.4 s | 116 s | 8.0 s | 5.1 |
| 2 | 41–175 | 59.9 s | 174 s | 16.6 s | 3.5 |
| 3 | 104–157 | 47.1 s | 149 s | 11.5 s | 3.8 |

Only the first round says much. Its slowest jobs were Q18 (5.2 s against 0.62 s), Q21 (3.9 against 0.72), Q1 (2.8 against 0.33) and Q17 (2.6 against 0.32).
Counting 25 rows takes 0.06 s as a job, and 1.7–2.3 s as a command at load 11.

[sql-speed.md](sql-speed.md) has the tuning that followed, and what is open.
