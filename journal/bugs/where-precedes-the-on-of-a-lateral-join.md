# `WHERE` ran before the `ON` of a lateral join, and three smaller finds

An independent tester (a model) of the SQL fixes compared them with PostgreSQL 15 and release 0.5.0. The first two rows are regressions of unreleased fixes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `JOIN LATERAL (...) ON x <> 0 WHERE 10 / x > 1` divided by zero, also with `UNNEST` | [`LateralGuards`](lateral-joins-fail-or-multiply.md) applied `WHERE` to the left side first | The join's `ON` comes first. A term that may fail moves only if the subquery may fail too, and no later `ON` has a term for the same side. |
| A Parquet glob was never planned beside a FIFO `metadata`, or a link to itself in `metadata/`, which `ln -s a.csv metadata/` creates | The [search for table logs](globs-miss-table-logs.md) lists that name in each ancestor. Opening a FIFO blocks, and `ELOOP` counted as an outage. | Neither has children, and a link cycle is listed like a dangling link. The cycle is verified, so other errors remain outages. |
| `day IN ('2024-01-31', '2024-02-01')` found no row among `31/01/2024` | Only `=` was [refused](formatted-text-sorts-as-text.md) | A list is too |
| `round(greatest(avg(x), 0))` gave 2 for 2.5 | `least` and `greatest` lost the `Provenance` | They keep it |

**Cost.** One more `stat` for each local directory that is listed. Not timed.

**Open.** `round(avg(x)::DOUBLE)` and `round(avg(x) + 2::DOUBLE)` round a tie away from zero, where PostgreSQL and 0.5.0 round to even.
The cast yields the same expression as an implicit conversion. A distinct one would keep constants from being folded, and so from reaching scans.

**Tests:** `PostgresqlTest`, `PartitionDirectoriesTest`, `TextTablesTest`, and `DialectTest` for the open case
