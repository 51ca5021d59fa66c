# Parquet values were rounded, dropped or taken from another column

Found by independent testers (models) of SQL and of input formats.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Nanosecond times, and integers above 2^53 read as `double`, lost digits | `ValueConverter` used `floorDiv` and `doubleValue` unchecked. | Both fail. A fraction such as 0.1 passes if it is the double's shortest notation. |
| `withRange` and `withValues` dropped `-0.0` | `Double.compareTo` orders the zeros. | They are equal. NaN stays the greatest number, as in SQL. |
| The directory `dose=2` gave 0.02, and `1d` was a number | `PartitionValues` had its own parsers, without the scale. | It uses `FieldParsers`, and scales exactly. SQL refuses a column whose directories have another type. |
| The directory `genotype=NULL` of pyarrow gave null | The marker of DuckDB 1.4 applied to every file. | For text, it applies only if the footer names such a writer. |
| `"T"` had the values of `t` in a file without `T` | The reader ignores case unless its record has both names. | SQL reads both columns. |
| Row groups of fastparquet's ordered categoricals were skipped | Their minimum can exceed their maximum. | Such bounds are ignored. No test has such a file. |

Valid files were refused too: LZ4 without Hadoop's frames, partitions by a time with an offset, a dictionary entry that no selected row uses and that the component cannot hold,
and a group that lacks all the fields of its record.

- **Rejected:** Taking only the `key=value` directories below the glob's prefix. `table/day=1/*` would lose its column `day`, which works in DuckDB too.
- **Cost:** A remainder per nanosecond value, and an exact comparison per number of over 15 digits that is read as `double`. Not measured. SQL cannot read a value with nanoseconds at all.
- **Tests:** `ParquetInputTest`, `PageDecompressorTest` and `ParquetTablesTest`.
