# A job whose output mount blocks on the leader stays `running`

- Found by: an independent tester (a model) of the fix for blocked mounts (426ae52a).
- Symptom: With an S3 store and a directory output whose mount blocked on the leader, a job was `running` with all stages complete for 213 s, without a stall reason or a log line (S4). It completed once the mount resumed, and cancellation worked. Release 0.3.0 hangs too, as `committing`.
- Cause: `JobPublisher.decideCommit` blocks in its file operations, and only an exception sets `problemsByJobId`.
- Fix: None was attempted.
- Test: `BlockedStoreTest.reportsAStallWhileTheOutputMountBlocks`, expected to fail. It allows 5 s for the stall reason; a fix with a longer timeout must adapt that.
