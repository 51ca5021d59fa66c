# Globs missed some transaction logs

What the [earlier fixes](globs-read-backups-and-iceberg-tables.md) had left as a known issue. Each glob read replaced files too.

| Layout | Fix |
| --- | --- |
| An Iceberg table with files outside `data/`, or a Delta table named `key=value` after the first | Every directory around a matched Parquet file is examined for all four logs |
| A link to a partition | So are the directories around the link's target. A link to a file selects it, as its name does. |
| A log that may be read but not listed | Its files with fixed names are requested |

The earlier objection was the cost. On S3, a directory that the glob has listed itself now needs no request, so `table/*/*.parquet` needs none for its partitions. The listing of an unrelated `metadata/` ends after 500 entries.

**Cost.** A glob such as `table/*/part-*.parquet` on S3 takes four more listings per partition, and a denied directory five requests. Not timed.

**No fix is possible** if no log is visible around the files: with Iceberg's `write.data.path` elsewhere, or with a log that may not be read. Such files look like an export of the table.

**Tests:** `PartitionDirectoriesTest`, with the formats' file names, but no table that they wrote.
