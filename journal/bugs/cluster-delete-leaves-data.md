# cluster-delete-leaves-data

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** `cluster down --delete` left the cluster's objects in `--store`, which blocked the next cluster, and the parts of unfinished jobs beside their outputs.
- **Cause:** It deleted only inside the cluster directory.
- **Fix:** `StoreEraser` reads the jobs from the decision log, and deletes their unpublished parts and the cluster's five directories. It runs only if the store's current group has this cluster's addresses, and not for a copy of the directory.
- **Cost:** The command fails, and keeps the directory, while `--store` is unreachable.
- **Test:** `ClusterDirectoryIT.deletesItsObjectsInAnExternalStoreButNotThroughACopyOrAnotherCluster`, `deletesStagedPartsOfAnUnfinishedJob`.

An independent tester (a model) of this fix showed that it deleted too much. A restore drill deleted the live job's parts, because the eraser lacked the leader's check for a copied store.
A fenced cluster erased its successor's store, because ownership was judged by addresses, which a successor can share. It is now judged by the group in the coordinators' data directories.
The tests are `ClusterDirectoryIT.deletesNoPartsThroughACopyOfTheStore` and `deletesNothingOfASuccessorOnTheSamePort`.
