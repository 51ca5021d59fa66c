# SQL refused or failed queries that 0.5.0 ran

Regressions of the [fixes toward PostgreSQL](sql-differs-from-postgresql.md), found by an independent tester (a model) of those fixes. The last row is a find on 0.5.0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `i * i` over `generate_series(1, 100000)` overflowed | The series became `INTEGER` | A series has its bounds as its `Provenance`. A term that could exceed `INTEGER` is computed as `BIGINT`. |
| `(VALUES 1, 2)` and `VALUES ROW(1, 2)` were syntax errors | `values` without a parenthesis was quoted as a name | It is the keyword before a literal, or where only a query can start |
| `LIMIT 2.`, `substring(s, $start, $count)` and `FETCH FIRST ROW ONLY` were refused | A respelling as a cast; the refusal of patterns; Calcite's grammar | Each is accepted |
| `COPY` of a product of two `DECIMAL(38, 18)` failed from 100 on | The type was `DECIMAL(38, 36)` | The type keeps 14 integer digits, and is written as `DECIMAL(38, 24)`, exactly or with an error |

**The series.** The `sum` of a widened term is a `BIGINT`, so that `sum(i * quantity) / count(*)` truncates as in PostgreSQL. But `sum(i * i)` of four million rows then overflowed.
So a term of only series and literals that exceeds 2^36 has an exact sum, as in 0.5.0. PostgreSQL answers that only if a filter leaves the few small values, and its quotient then differs.

**The product.** Parquet allows 76 digits, but Spark and Trino read 38, and so does `@Decimal`. Rounding, as Spark does, would change values silently.
A product below 100 with over 24 significant decimals, which 0.5.0 wrote, now needs a cast to `DECIMAL(38, 36)`.

**Tests:** `DialectTest`, `FileTablesTest`, `PostgresqlTest`. The last had required the overflow of `n * n`; five queries that compare the values and types of such terms replace that one.
