# Valid queries fail because they evaluate or carry too much

Independent testers (models) of SQL and of the clients found these.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Division by zero in a subquery that `CASE` or `WHERE` guards, or above `EXCEPT` | The subquery was computed for all keys, and a condition passed an earlier one | If a call may fail (`Failures`), the domain has only the rows that need the result, and the condition keeps its order |
| `greatest` of 48 columns, or a filter above five `CASE` items, exceeded a method | Subexpressions were copied | One runtime call for three or more values. A condition that would grow by over 200 nodes stays above the projection. |
| `StackOverflowError` for `(A\|C\|G\|T)+` on a long read | Java's matcher recurses | The match is repeated on a thread with a 512 MiB stack, and otherwise fails with advice |
| A genotype of an unmatched row threw | `concat_ws` is not null for null | `\|\|` |
| A sort by `info.DP` or `genotype.DP` carried all samples in each row | The deferred struct kept the record | It keeps only its own text |
| A view that is used twice read all its columns | A shared plan's columns were fixed when it was bound | `ColumnPruner.pruneSharedColumns` |
| `COPY ... TO 'a.csv.gz'` wrote Parquet | Only the last extension counted | A refusal |

- **Open:** a `LATERAL` subquery is still computed for the rows that `WHERE` removes, and overflows do not count as failures, since nearly every aggregate could have one.
- **Cost:** a correlated subquery that may fail computes the outer rows twice. Not measured.
- **Tests:** `PostgresqlTest` (guards and sizes), `TextTablesTest`, `FileTablesTest.readsOnlyTheUsedColumnsOfASharedView`, `DialectTest`
