# cluster_delete_silently_keeps_store

- **Symptom:** `cluster down --delete` reported success and left the store, if the directory was renamed, the ports were in use, or `recover` had just run.
- **Cause:** Another cluster may use the store in each case, so it was skipped, and the directory was deleted nevertheless.
- **Fix:** The command is refused while the owner of an external store is unknown, so it can be repeated. It names the data that it keeps for another cluster.
- **Cost:** Those cases need one `cluster up` first.
- **Test:** `ClusterDirectoryIT.refusesToDeleteUntilTheOwnerOfTheStoreIsKnown`

Found by an independent tester (a model) of the operator's tools. Fixed.
