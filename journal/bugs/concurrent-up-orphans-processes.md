# concurrent-up-orphans-processes

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** Two concurrent `cluster up` commands failed and left processes that `cluster down` did not know.
- **Cause:** Both wrote the same pid files.
- **Fix:** `ClusterLock` serializes `up` and `down`.
- **Cost:** `cluster down` waits for a running `cluster up`.
- **Test:** `ClusterDirectoryIT.startsOnceForConcurrentCommandsAndIgnoresEmptyPidFile`.
