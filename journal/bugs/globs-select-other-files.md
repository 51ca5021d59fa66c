# Globs read overwritten rows or another sample, and skipped partitions

Found by independent testers (models) of input formats and of the manual's nightly script.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A Delta table gave its old and its new rows, and `_logs/` was omitted | `InputNames` skipped names that the manual did not list. | Those names are refused like others with `_`. `TableLogs` also looks for a log around matched Parquet files, since `table/*.parquet` never meets it. |
| `extension=.tmp/` was omitted | The suffixes of temporary files applied to directories. | A partition is data, and another such directory is refused. |
| A sheet's `S[1].fastq.gz` read `S1.fastq.gz` | Every path is a glob. | `LiteralNames` refuses a glob if a name has its brackets or braces. |
| `sample.crai` was parsed as data | Only `.bai` could replace an extension. | `.crai` and `.csi` can too. |

- **Rejected:** Reading the file of the literal name. A shell creates such a file from a pattern without a match, and it would then hide the real matches.
- **Cost:** Three listings per directory around Parquet files, except partition directories and the files of a job's output; they are concurrent. Up to two requests for a glob with braces. A table that was only appended to is refused too.
- **Open:** A log that may not be listed is not found. Iceberg was [fixed later](globs-read-backups-and-iceberg-tables.md).
- **Tests:** `ObjectStoreContract` and `RegionReadsTest.parsesNoIndexThatReplacesTheExtensionOfACramFile`.
