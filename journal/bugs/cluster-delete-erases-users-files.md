# cluster_delete_erases_users_files

- **Symptom:** `cluster down --delete` deleted a user's `jars/picard.jar` under `--store`.
- **Cause:** It deleted the five directories of the layout recursively.
- **Fix:** It deletes only the names that a cluster writes, and directories that are empty afterwards.
- **Cost:** Two listings per directory.
- **Test:** `ClusterDirectoryIT.deletesItsObjectsInAnExternalStoreButNotThroughACopyOrAnotherCluster`

Found by an independent tester (a model) of the operator's tools. Fixed.
