# Globs trusted every `key=value` directory

Found by an independent tester (a model) of the [fixes of globs](globs-select-other-files.md), before the release.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A sum included the staging directory `day=2.tmp`, which 0.5.0 skipped | The fix for `extension=.tmp` made every partition data. | A value with a temporary extension after other text is refused, since it can be either. |
| A Delta table at `run=7/` gave its overwritten rows | `TableLogs` looked in no `key=value` directory. | It looks in those around the first file. |

- **Rejected:** Looking in all partition directories, which takes three listings for each.
- **Cost:** Three listings per partition level. A real partition such as `name=a.tmp` needs the glob `{*,*.tmp}`.
- **Open:** `run=*/*.parquet` if the first run has no log and a later one has, and a symbolic link into a table.
- **Test:** `PartitionDirectoriesTest`.
