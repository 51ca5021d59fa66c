# cluster_delete_misjudges_moved_directory

- **Symptom:** `cluster down --delete` kept the store of a moved cluster if its previous path held a link to it or an unrelated cluster. Through a link, it deleted the link's target, and `cluster up` then failed.
- **Cause:** Anything at the previous path counted as a copy.
- **Fix:** A copy is another directory with the same store. The empty target of a link stays.
- **Test:** `ClusterDirectoryIT.deletesTheStoreOfAMovedClusterWhosePreviousPathIsReused`

Found by an independent tester (a model) of the operator tools. Fixed.
