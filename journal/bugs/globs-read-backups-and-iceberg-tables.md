# Globs read a partition's backup, and the replaced files of an Iceberg table

Both were known issues that the [fixes of globs](globs-select-other-files.md) and [of partitions](globs-trust-partition-directories.md) had left.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `day=*/*` read `day=1` and its backup `day=1~` | Only extensions made a partition's name doubtful. | A value that ends in `~` after other text is refused, as `day=2.tmp` is. |
| `table/data/**` gave old and new rows | `TableLogs` knew logs only by their directory's name, and `metadata` is a common one. | For Parquet files below `data/`, it looks in the adjacent `metadata/` for a name such as `v3.metadata.json` or `00003-UUID.metadata.json`. |

- **Rejected:** Any `*.metadata.json`, which samples' descriptions can be named. Looking for `metadata/` in every ancestor: it would list an unrelated directory, such as one at a bucket's root, to its end for each glob.
- **Cost:** One listing of `metadata/`, with a request per 1,000 entries, for each `data/` around matched Parquet files. A real partition such as `name=a~` needs the glob `{*,*~}`.
- **Open:** An Iceberg table whose matched files are all outside `data/`, as after a migration in place or with `write.data.path`. A backup with another suffix, such as `day=1.bak`, is data, as `a.csv.bak` is.
- **Tests:** `PartitionDirectoriesTest`, with Iceberg's file names but no table that Iceberg wrote. `ObjectStoreContract` had required that `type=x~` is read; it now requires that of `type=~`, and the refusal of `type=x~`.
