# later-client-recover-stops-earlier-cluster

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** `coordinator recover` of a later release succeeded, and the earlier release's coordinators then exited.
- **Cause:** The fence had the client's format version.
- **Fix:** The fence has the format version of the entry before it, whose position it repeats without records.
- **Cost:** None.
- **Test:** `RecoveryTest.writesTheFenceInTheFormatVersionOfTheCluster`.
