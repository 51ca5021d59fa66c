# workers-never-join-recreated-cluster

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** Running workers never registered with a cluster that was restored or created again.
- **Cause:** They declined every epoch below the highest that they had seen.
- **Fix:** After 10 leader timeouts with only such invitations, the worker's supervisor starts a new JVM, which adopts no partitions. At first the worker exited instead, which needed a service manager; one without a supervisor still does. A cluster id would not cover a restored backup.
- **Cost:** None.
- **Test:** `WorkerCrashIT.joinsAClusterThatIsCreatedAgainWithoutItsData`, `LeaderSessionTest.exitsWithFailureIfOnlyEarlierEpochsInviteIt`.
