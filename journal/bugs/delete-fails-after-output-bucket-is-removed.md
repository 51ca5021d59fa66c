# delete_fails_after_output_bucket_is_removed

- **Symptom:** `cluster down --delete` failed each time once the bucket of a job's output had been deleted.
- **Cause:** Every error in the deletion of a job's attempts aborted the command.
- **Fix:** An absent bucket counts as one without attempts. An unreachable one still fails the command.
- **Test:** `ClusterDirectoryIT.deletesAClusterWhoseOutputBucketIsAbsent`

Found by an independent tester (a model) of restores.
