# Bugs

Each row is a fault that was found after the code was first written, with its cause and its regression test.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A quorum with outdated disks could mix two results of a nondeterministic function (found by review). | It loses stage digests that are not yet in the decision log. A worker that reconnected after the stage had run again offered partitions derived from the lost digests. | A worker registers with the log position of the latest layout that it worked under, and deletes its jobs unless the leader's history contains it. | `GroupFailureTest.discardsWorkerData*` |
| A manifest that a paused former leader wrote after the output's deletion blocked the path, and failed a later job at its commit. | The manifest's presence alone counted as an output. | A manifest of which no part exists is ignored at submission, and deleted by publication and cleanup. | `ObjectStoreContract.orphanedManifestBlocksNoLaterJob` |
| `demo` at time scale 200 ended with "no leader served the request". | A process start does not scale, so the second `kill_leader` came before the first replacement voted, and destroyed a quorum's disks. | A kill waits for the replacements that have started. If a trace's kills overlap, the driver runs the recovery and says so. | `ClusterLifecycleIT.chaos*LeaderKills` |
| Tasks could fill the disk despite `--disk-budget` (found by review). | Only finished partition files counted. | The worker measures spill files and unfinished files, and aborts the writers with the least work until the rest fits. | `DiskFaultTest` |
| A worker whose event loop was blocked kept its tasks forever (found by review). | Heartbeats come from another thread. | A watchdog on that thread stops the worker. | `LeaderSessionTest.stopsWhenItsLoopIsBlocked` |
| Five unfinished jobs with 15 MiB of arguments each kept every new worker from registering (found by review). | All job starts went into one control message, which exceeded its limit. | Large job starts get a message each. | `JobLifecycleTest.startsJobsThatTogetherExceedTheMessageLimit` |
| The store grew without bound (found by review). | Decision log entries and jars were never deleted. | The leader empties old entries, and deletes old generations of jars. | `MetadataStateTest.emptiesOldEntries*`, `deletesOnlyJars*` |
| After a change of leader, a job with too few workers was `running` for up to 3 s (promise check, seeds 13 and 18). | No pass updates the stall reason while the leader waits for workers to register. | The report computes it during that wait. | `GroupFailureTest.reportsStallWhileNewLeaderWaitsForWorkers` |
| A submission failed with status 500 while the leader's disk was full (promise check, seed 34). | The jar passes through a temporary file, whose errors were not classified. | Status 503, which clients repeat. | `SubmissionTest.asksForARetryWhileItsDiskFails` |
| **A completed output had a wrong byte** (promise check, seeds 163 and 50). | A part file was verified before its upload, and each retry during a store outage read the file again, damaged meanwhile. | Parts and checkpoint objects are verified after the upload. | `FailureModesIT.waitsOutStoreOutageAndNeverPublishes*` |
| No leader for good after two rounds of outdated disks (seed 184). | Both followers had applied entries that the new leader contradicted. A running follower never compared its log again, and one that discarded its disk needed the missing quorum to rejoin. | A member that applies no new entries is replaced, and a quorum of such members runs the recovery. | `RaftStorageFaultTest.recoversWhenNoQuorum*`, `replacesRunningMember*` |
| A coordinator never rejoined after its disk was full (seed 176). | The failed write truncated `raft-meta.conf`, and the restart was retried forever. | The file is restored from a checksummed copy. A member whose storage still cannot be opened is replaced. | `RaftStorageFaultTest.restoresDamagedConfigurationFiles`, `GroupFailureTest.recoversByItself*` |
| A member stayed unreachable (seed 89). | A flipped bit in the leader's `raft-meta.conf`, which has no checksum, changed that member's address. | The file is restored from the copy. A member that the leader cannot reach for any other reason is replaced. | `RaftStorageFaultTest.restoresDamagedConfigurationFiles`, `MemberRepairTest.replacesMemberThatTheLeaderCannotReach` |
| An acknowledged job was unknown (seeds 135, 45, 50), or its report had no stages (56 and others). | While the store was unreachable, a new leader answered from a state that it had not compared with the decision log. | It answers 503 until then. | `StoreOutageTest.publishesAfterStoreOutageAndRestart` |
| A failed or cancelled job ran again, and a listed job vanished (seeds 147, 50, 171). | Replies showed records that were committed but not yet in the decision log, and a recovery revoked them. | Replies wait for the log, or leave those records out. | `StoreOutageTest.showsNoSubmissionOrEndThatARecoveryWouldRevoke` |
| A worker exited when a restore was cancelled (seeds 13, 23). | The S3 SDK throws an unchecked exception from `close` on an interrupted thread. | The stream ignores it. | `ObjectStoreContract.closesAStreamOnAnInterruptedThread` |
| A new leader repeated finished tasks of a worker that had just joined (simulated schedule 8001). | The worker got tasks before the record that lists it was committed, so the next leader did not wait for it. | A worker gets work only after that commit. | `FailoverTest.leasesNoTaskToAWorker*` |
| A saved checkpoint was `pending` in the final report (seeds 5, 45). | It was saved between the report's creation and its commit. | The state machine corrects the report. | `MetadataStateTest.finalReportKeepsCheckpoint*` |
| A final report showed a checkpoint as `saved` that the decision log lacked (seeds 9, 45, 124, 1005). | The job's end dropped its checkpoint records from the state before the next log entry was made from it. | They stay until the job is cleaned. While the end is not logged, replies show unlogged checkpoints as `pending`. | `MetadataStateTest.logsCheckpointsOfFinalReport*`, `CheckpointDecisionTest.hidesCheckpoint*` |
| Finished tasks ran again after `coordinator recover` (`RecoveryIT`), and after a failover (seed 39, whose history was not kept). | A new leader waited for a *number* of workers, stored in the statistics record. An import of statistics, as in that test, set it to 0. A job that ended during the wait set it to the workers seen so far. A worker that registered twice, or was not yet counted, stood in for another. | A record of its own lists the workers' ids at every change, and never during the wait. | `FailoverTest.awaits*`, `countsRepeatedRegistrationOnce` |
| A repaired checkpoint was not counted in the report (seed 200). | The count was only in the accounting record, which follows up to 1 s after the repair's record. | The count is at least the number of repair records. | `FailoverTest.countsRepair*` |
| No leader after the coordinators' disks were full (seeds 214, 375), or a joining member never joined (290). | After one failed write Ratis fails every later write to its log, but its server keeps voting and replying. | A failed log restarts the server, once the disk has space. | `RaftStorageFaultTest.restartsRaftServers*`, `MemberRepairTest.admitsJoiningMemberWhoseLogHasFailed` |
| A replacement was refused for as long as the group was busy (the endless reconfiguration of seed 290). | Ratis abandons a silent joining member only after a second without commits, and refuses other changes until then. | The leader pauses its commits for that check. | `MemberRepairTest.admitsMemberUnderLoad*` |
| `coordinator recover` did not reach a group whose leader never became ready (seed 312), or a joining member (possibly seed 100, whose history was not kept). | A member that knew a leader left the search for a newer epoch to it. A joining member never forgets its leader. | A member that applies no new entries polls the group epoch. | `MemberRepairTest.recoversGroupWhoseFirstLeader*`, `recoversGroupWhileMemberIsJoining` |
| Two `follower`s elected no leader (found by `recoversWhenNoQuorumAcceptsTheLeadersLog`). | One had an empty log, and Ratis ignores such a vote. | That member is reported as `joining`. | `MemberRepairTest.reportsInitialMemberWithEmptyLogAsJoining` |
| A coordinator that was killed after a full disk exited at every start (found by review). | The failed write had emptied `raft-meta`, and storage that could not be opened was repaired only within one process. | It is repaired at the first start too. | `RaftStorageFaultTest.replacesMemberWithEmptyVoteFile` |
| Checkpoint objects of no job stayed in the store (seed 100 at the first self-repair build). | A job ran before its submission was in the decision log. A recovery dropped it, so no leader knew what to delete. | The scheduler receives a submission only once it is logged. | `StoreOutageTest.startsNoJobBeforeItsSubmissionIsLogged` |
| A failed write of a snapshot or the identity file replaced the old file (found by review). | Ratis's atomic stream renames on close. | The write is aborted. | `DurableFilesTest.keepsOldFileWhenWriteFails` |
| An S3 reply with status 200 and an empty body counted as a completed upload or an empty listing (found by comparing with AWS's API model; reproduced with a mock). | The SDK returns a result with null fields. | The request is retried without an `ETag` or `IsTruncated`. `ServiceUnavailable` and `NoSuchUpload` inside a status 200 are handled like their statuses. | `S3ReplyTest` |
| On Azure, a worker would drain for an event days ahead, or for the reboot that had just ended (found by reading Azure's documentation). | The first listed event counted, whatever its time and status. | The earliest event within 15 minutes counts, and a started restart does not. | `NoticePollerTest.ignoresAzureRestartThatIsDaysAheadOrHasStarted` |
| A trailing space in BED or VCF gave the strand `"+ "` or the genotype `"0/1 "`. | The last column ended at the line's end. | The spaces are removed. | `TextFormatsTest.ignoresTrailingSpacesInBedAndVcf` |
| A one-core worker waited 180 s at its first start, and a copied ahead-of-time cache was discarded. | Every cluster command ran the training first, and validity depended on the JDK's file time. | Workers and coordinators never train; `create-cache` does. Validity is a fingerprint. | `AotCacheIT` |
| A quoted TSV file with only string columns was read with the quotes in its values. | Header names match regardless of punctuation. | A quoted header is rejected, and the message names `readCsv`. | `TableFormatsTest.rejectsQuotedTsvHeader` |
| **No serving leader, permanently**, after two leaders were paused in turn (promise check, seed 4053; the cause is inferred from the logs). | Ratis applied an entry while it stepped down, failed an internal assertion, and never completed that request. The old tenure waited for it, so the member started no tenure when it was elected again. | The wait ends with the term. | `RaftRepliesTest` |
| A coordinator exited because its Raft server did not stop for a restart (promise check, seed 90; there was no thread dump, but the test gives the same error without the fix). | Ratis joins the thread that evicts its log cache while it holds the lock that this thread needs. An append across several terms had just woken that thread. | The thread is stopped first. | `RaftShutdownTest` |
| A completed job reported a wall time of 0 (promise check, seed 4291). | A leader started its clock after the replicated records, but not after those that a recovery restored. The previous leader's clock had been 30 s ahead. | The clock also advances past restored records. | `ClockSkewTest` |
