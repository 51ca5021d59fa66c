# recover_hangs_after_log_pruning

- **Symptom:** After old entries of the decision log had been deleted, running coordinators never adopted the epoch of `coordinator recover`, and had no leader.
- **Cause:** `GroupRegistry` read the log again only if the successor of its last read entry existed.
- **Fix:** It also does so if that entry itself is absent.
- **Cost:** A poll that finds no new entry makes a second request to the store.
- **Test:** `RecoveryTest.registryFindsTheFenceAfterItsLastReadEntryIsDeleted`

Found by an independent tester (a model) of the operator tools. Fixed.
