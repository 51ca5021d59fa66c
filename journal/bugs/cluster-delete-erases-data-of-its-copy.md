# cluster_delete_erases_data_of_its_copy

- **Symptom:** `cluster down --delete` on a started copy of a cluster directory, or on its original, erased the store and parts that the other still used.
- **Cause:** A start removed the only evidence of the copy.
- **Fix:** The first start of a copy lists both directories in its store. The data stays while another listed directory exists.
- **Second fix:** With the built-in store, the original did not learn of the copy, and its deletion stalled the copy's unfinished directory jobs. The list now goes to the store of every listed directory.
- **Cost:** The first start of a copy writes one file in its original, if that is writable.
- **Test:** `ClusterDirectoryIT.keepsTheStoreUntilOriginalAndStartedCopyAreDeleted`, `keepsTheAttemptsOfAStartedCopyWithTheBuiltInStore`

Found by an independent tester (a model) of the operator's tools. Fixed.
