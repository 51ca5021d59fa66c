# writes_to_another_store_count

- **Symptom:** Checkpoints and parts on a bare mount point or at another endpoint counted as saved, and an output was published under a bare mount point.
- **Cause:** Workers checked only checkpoints in directories, and nothing identified an output's volume.
- **Fix:** Workers verify the group descriptor that the leader sends. The submission creates a marker beside a directory output, which workers and the leader require.
- **Cost:** Workers need read access to `groups/`. Each use of a directory store costs two more lookups. A submission creates the output's parent directories.
- **Test:** `CommitVerificationTest.publishesNothingUnderABareMountPoint`, `TransferTest.savesNoCheckpointInAnUnmountedOrForeignStore`

Found by an independent tester (a model) of client histories, and by others of workers and the follow-up cases. Fixed.
