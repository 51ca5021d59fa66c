# cluster-delete-leaves-data

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** `cluster down --delete` left the cluster's objects in `--store`, which blocked the next cluster, and the parts of unfinished jobs beside their outputs.
- **Cause:** It deleted only inside the cluster directory.
- **Fix:** `StoreEraser` reads the jobs from the decision log, and deletes their unpublished parts and the cluster's five directories. It runs only if the store's current group has this cluster's addresses, and not for a copy of the directory.
- **Cost:** The command fails, and keeps the directory, while `--store` is unreachable.
- **Test:** `ClusterDirectoryIT.deletesItsObjectsInAnExternalStoreButNotThroughACopyOrAnotherCluster`, `deletesStagedPartsOfAnUnfinishedJob`.
