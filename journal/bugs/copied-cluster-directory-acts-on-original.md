# copied-cluster-directory-acts-on-original

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** With a copy of a cluster directory, `cluster down` killed the original, and `cluster up` and `put` acted on it. An empty pid file made the commands fail.
- **Cause:** The copy has the original's pid files, ports and keys.
- **Fix:** A process belongs to the directory that is its working directory, which also holds after a rename. A restart checks its ports. A stopped cluster's store is not used while another process listens on its ports. A malformed pid file is stale.
- **Cost:** None.
- **Test:** `ClusterDirectoryIT.refusesToActOnTheOriginalThroughACopy`, `startsOnceForConcurrentCommandsAndIgnoresEmptyPidFile`.
