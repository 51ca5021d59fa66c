# SQL differs from PostgreSQL

An independent tester (a model) of SQL found these, and a tester of the clients the last row. DuckDB, the only reference so far, agrees with few of PostgreSQL's result types.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `count(*)` of two `VALUES` lists was equal | The shape of an `Expand` without columns lacked its row count | The shape has it |
| A view ignored `CREATE OR REPLACE` of another | A view kept the scope of its creation | Views resolve when referenced. `NamedRelations` discards the shared rows of dependent views, and refuses a cycle. |
| `extract(minute FROM t) / 60`, `100. * a / b` and `sum(sign(x)) / count(*)` truncated; `coalesce(real, 0)` changed its value | Result types were chosen freely | PostgreSQL's types, also for `1e5`, `&`, `bit_and`, `generate_series`, `ntile`, `nullif`, `sum(real)` and `floor(integer)`. An operator's common type differs from that of `CASE` or `IN` (`Casts.unifyOperands`). |
| `b.* EXCLUDE (id)` was ignored | The name was bound in the whole scope | It is found among the star's fields, or refused |
| A column `unknown` was null, and `date` a syntax error | Calcite's keywords | `Keywords` quotes them by their neighbors |
| `abs(x)` was -3 with the grouping set `x < 0`; a repeated subquery or window was refused | Keys replaced parts of expanded functions, and each occurrence had new columns | Keys are bound first, and replace only written nodes (`GroupingKeys`, `SyntaxComparator`) |
| Booleans and arrays as text, `cardinality`, `ILIKE ... ESCAPE`, `E'...'`, `ISNULL`, `-0` in arrays, a seventh digit of seconds, `-nan`, `DATE $day`, split surrogate pairs | Separate omissions | As PostgreSQL. `substring` with a pattern and a negative scale are refused. |
| `WHERE` without `FROM` was a syntax error | Calcite's grammar | `Script` inserts a table of one row |

- **Options:** Quoting a keyword after a syntax error would miss `unknown`, which parses. Keeping `BIGINT` for `generate_series` would spare queries an overflow, but `sum(n) / count(*)` would differ.
- **Wrong guess:** that PostgreSQL is always a usable reference. Version 15 gives null for `NOT x < 0` in the grouping set `x < 0`.
- **Cost:** `i * 7919` over a series of integers now overflows, as in PostgreSQL; `SqlIT` needed a cast. Outputs have other column types. `x / 1e6` divides exact numbers, which is slower.
- **Tests:** `PostgresqlTest` runs Debian's PostgreSQL in single-user mode. It compares rows and types for fixed queries, 300 seeded expressions and every unreserved keyword. 1,500 further seeds differed only in the rounding of `DOUBLE`. Also `DialectTest` and `FileTablesTest.replacesAViewForTheViewsThatReadIt`.
- **A regression of the `INTEGER` series:** the project's own generator of 600 million rows failed on `i * 104729 % 40000003`. The dividend of `%` is now computed as `BIGINT`, since the remainder fits the divisor's type.
  Every query that PostgreSQL answers keeps its value and type. A `BIGINT` series whose `sum` behaves as that of an `INTEGER` would need a further type in the whole compiler. A product that is itself the result still overflows.
- **A replaced view that gained a column** changed `*` and `NATURAL JOIN` in the views that read it. Each view now keeps the definitions of its creation, and does not see appended columns.
  Binding views at their creation would list the files of unused ones. A replacement that PostgreSQL refuses, as with a renamed column, applies as before. Test of both: `DialectTest`.
