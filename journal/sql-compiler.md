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
- **`overlapJoin`** sorts the right side into chunks of 32 rows. Fixed bins would copy long intervals, and a sweep per contig cannot be divided.
  Its tree is one record per key, which limits a key to about 60 million right rows (calculated). Outer, semi and anti joins read their left side twice.
- **Sketches** count bounded cells with the ordinary combiner. A mergeable array per row would copy kilobytes for each.

## Answers

| Comparison | Result |
| --- | --- |
| TPC-H at scale factor 0.02; TPC-DS at 1, in Spark's 103 texts | All equal to DuckDB's. TPC-DS rows are compared without their order. |
| 1,700 seeded random queries | One was refused, because `define` exceeded 64 KiB; it is now split. The others were equal. |
| 5,118 queries sampled from 15 files of sqllogictest, against DuckDB | 5,113 equal, none refused; DuckDB refused 5 |
| 10 million reads with a million features, as BED | The 8,236,367 pairs of bedtools 2.30. One run: 7.5 s on 4 cores, against 66 s for `intersect` on one core without sorted input. |
| Q3, Q9, Q13, Q18, Q21 and floating-point sums at scale factor 3, as one script | The same bytes on one worker with 512 MiB, and on 6 under `crash` at time scale 100 (2 revocations, 32 rebuilt partitions) |

The random queries cannot overflow; `DialectTest` has fixed cases for that. Probing operators by hand found the precedence of `&`, which no corpus had.

## A first timing

TPC-H at scale factor 3 from DuckDB's Snappy files. One running worker with 4 cores alternated with DuckDB 2.0 on 4 threads, whose second execution counts. Nothing is tuned, and Spark was not run.

| Round | Load | Jobs | With the client | DuckDB | Jobs ÷ DuckDB, geometric mean |
| --- | --- | --- | --- | --- | --- |
| 1 | 22–33 | 41.4 s | 116 s | 8.0 s | 5.1 |
| 2 | 41–175 | 59.9 s | 174 s | 16.6 s | 3.5 |
| 3 | 104–157 | 47.1 s | 149 s | 11.5 s | 3.8 |

Only the first round says much. Its slowest jobs were Q18 (5.2 s against 0.62 s), Q21 (3.9 against 0.72), Q1 (2.8 against 0.33) and Q17 (2.6 against 0.32).
Counting 25 rows takes 0.06 s as a job, and 1.7–2.3 s as a command at load 11.

## Open, in the order of the expected gain

1. The client has no ahead-of-time cache for `lib/sql`. Parsing alone took 0.3 s less with one.
2. Every decimal sum is a `BigDecimal` (Q1, Q18).
3. No filter passes from a small side to a large one: Q17 aggregates all parts, and Q21 shuffles all of `lineitem` twice. Q18's semi join stays on top, because `HAVING` is estimated to keep half.
4. Strings are decoded before a range drops their rows, and a worker prefetches whole splits from S3, including unused columns.
5. A reused view is computed again, a window's partition is held in memory, and a shared plan keeps all of its columns.
6. `toString` of generated records uses reflection, so reuse treats their stages as opaque.
