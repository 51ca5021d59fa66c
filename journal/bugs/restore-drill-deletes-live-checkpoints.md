# restore_drill_deletes_live_checkpoints

- **Symptom:** A cluster on a copy of the store deleted the live cluster's checkpoints. On a moved store, an unfinished job never progressed.
- **Cause:** Records hold absolute URIs of checkpoints and jars.
- **Fix:** `RecordRelocator` resolves them against the current store, and cleanup derives its paths from that store. The attempts of a job that was submitted under another store URI are not deleted.
- **Cost:** After a move, those attempts must be deleted by hand.
- **Test:** `CommitVerificationTest.clusterOnACopyOfTheStoreLeavesTheOriginalAlone`

Found by an independent tester (a model) of the follow-up cases. Fixed.
