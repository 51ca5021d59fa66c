# cluster_delete_erases_data_of_its_copy

- **Symptom:** `cluster down --delete` on a started copy of a cluster directory, or on its original, erased the store and parts that the other still used.
- **Cause:** A start removed the only evidence of the copy.
- **Fix:** The first start of a copy lists both directories in its store. The data stays while another listed directory exists.
- **Cost:** With the built-in store, the original does not learn of the copy. Deleting it removes the attempts and markers of the copy's unfinished directory outputs, which stalls those jobs.
- **Test:** `ClusterDirectoryIT.keepsTheStoreUntilOriginalAndStartedCopyAreDeleted`

Found by an independent tester (a model) of the operator's tools. Fixed.
