# A job read an unfinished export

Found by an independent tester (a model) of the operator's tools. After `export` was killed, a job on its destination completed with 3 of 100 rows.

- **Cause:** Globs looked only for a manifest.
- **Fix:** A glob that enters an S3 directory with an export's claim and no manifest is refused. It costs one HEAD request per enclosing directory.
- **Test:** `ExportContract.refusesAGlobOnAnUnfinishedExport`.
