# sharded_store_repeats_local_files

- **Symptom:** With `SPOTLINE_S3_SHARDS`, `put` uploaded each local file once per shard, concurrently.
- **Cause:** A listing merged those of all shards, and every shard serves the same local files.
- **Fix:** One shard lists or deletes a local directory.
- **Cost:** None.
- **Test:** `ExportContract.uploadsEachLocalFileOnce`

Found by a developer (a model) in a test of conditional uploads. Fixed.
