# Numbers and dates in other notations sorted as text

A known issue, and leads of independent testers (models) of SQL and of the fixes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `max` of `900` and `1,250` was `900`; likewise `31/01/2024`, `$5` or numbers beside `#DIV/0!` | Text is the fallback | `TextSample` recognizes such a column. It stays text, and a query that orders it, or equates it with an ISO date, is refused with an example value. |
| So did p-values beside `2.1e-412`, and the partitions `depth=9.5` and `depth=100` (a tester of the clients) | No `DOUBLE` holds the former, and `version=1.10` must stay text | The same refusal |
| A column of wells such as `1E2` gave numbers | Only a mantissa of several digits counted as a name | No common writer gives `1E2` for a number, so it is one only beside other numbers |
| A BED score `NA` made the column text | Only `.` was null | The usual markers are null |
| `time = '2024-01-01 10:00:00'` found no row in pyarrow's partitions | A directory's timestamp was text | It is a `TIMESTAMP`, as in DuckDB |
| Durations in seconds and in milliseconds were added up | Parquet stores an integer, and only `ARROW:schema` has the unit | `DurationUnits` reads that. SQL compares all files, and `readParquet` each with the first. |
| `--format json` repeated a key | Names need not be unique | A later one gets a suffix |
| `round(avg(x))` gave 2 for 2.5, where PostgreSQL and DuckDB give 3 | The quotient is a `DOUBLE`, whose ties round to even | A quotient of exact numbers rounds away from zero |

The binder tracks these origins through views and expressions in one place, `Provenance`.

**Options.** DuckDB 1.5 (run on these values) gives text for `1,250` and `#DIV/0!`, a date for `31/01/2024`, and a number for `1E2`. Guessing the date's order is wrong for a sample without a day above 12.
Making the column unreadable would break `SELECT *` and `replace(x, ',', '')::BIGINT`. Refusing every column that has mostly numbers would refuse `ORDER BY chromosome`.

**Not a bug:** read groups that two files of a glob define differently. Each record keeps the id of its file, as with `samtools view`, and files of different samples commonly all use `ID:1`.
The calls that resolve an id, `SamHeader.loadHeader` and an output's merged headers, fail for the conflict, and `MergedAlignments` renames it. A refusal of the glob would only stop correct jobs.

**Cost.** A query that sorted such text on purpose needs `x || ''`. A partition of timestamps is no longer text. The first split of a Parquet file parses its Arrow schema. Not timed.

**Tests:** `TextTablesTest`, `ParquetTablesTest`, `RowPrinterTest`, `PostgresqlTest`
