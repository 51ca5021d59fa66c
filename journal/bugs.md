# Bugs

Each row is a fault that was found after the code was first written, with its cause and its regression test.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A quorum with outdated disks could mix two results of a nondeterministic function (found by review). | It loses stage digests that are not yet in the decision log. A worker that reconnected after the stage had run again offered partitions derived from the lost digests. | A worker registers with the log position of the latest layout that it worked under, and deletes its jobs unless the leader's history contains it. | `GroupFailureTest.discardsWorkerData*` |
| A manifest that a paused former leader wrote after the output's deletion blocked the path, and failed a later job at its commit. | The manifest's presence alone counted as an output. | A manifest of which no part exists is ignored at submission, and deleted by publication and cleanup. | `ObjectStoreContract.orphanedManifestBlocksNoLaterJob` |
| `demo` at time scale 200 ended with "no leader served the request". | A process start does not scale, so the second `kill_leader` came before the first replacement voted, and destroyed a quorum's disks. | A kill waits for the replacements that have started. If a trace's kills overlap, the driver runs the recovery and says so. | `ClusterLifecycleIT.chaos*LeaderKills` |
| Tasks could fill the disk despite `--disk-budget` (found by review). | Only finished partition files counted. | The worker measures spill files and unfinished files, and aborts the writers with the least work until the rest fits. | `DiskFaultTest` |
| A worker whose event loop was blocked kept its tasks forever (found by review). | Heartbeats come from another thread. | A watchdog on that thread stops the worker. | `LeaderSessionTest.stopsWhenItsLoopIsBlocked` |
| Five unfinished jobs with 15 MiB of arguments each kept every new worker from registering (found by review). | All job starts went into one control message, which exceeded its limit. | Large job starts get a message each. | `ApiTest.startsJobsThatTogetherExceedTheMessageLimit` |
| The store grew without bound (found by review). | Decision log entries and jars were never deleted. | The leader empties old entries, and deletes old generations of jars. | `MetadataStateTest.emptiesOldEntries*`, `deletesOnlyJars*` |
| After a change of leader, a job with too few workers was `running` for up to 3 s (promise check, seeds 13 and 18). | No pass updates the stall reason while the leader waits for workers to register. | The report computes it during that wait. | `GroupFailureTest.reportsStallWhileNewLeaderWaitsForWorkers` |
| A submission failed with status 500 while the leader's disk was full (promise check, seed 34). | The jar passes through a temporary file, whose errors were not classified. | Status 503, which clients repeat. | `ApiTest.asksForARetryWhileItsDiskFails` |
