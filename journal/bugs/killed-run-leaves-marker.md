# killed_run_leaves_marker

- **Symptom:** A `run` that was killed during its submission left the attempts directory.
- **Cause:** The leader creates it before the client knows the job's id, which is in its name.
- **Fix:** The reaper deletes each attempts directory of the output whose id is in the temporary cluster's decision log.
- **Cost:** `run` ends 0.1 s later.
- **Test:** `ClusterLifecycleIT.temporaryClusterEndsWithItsLauncher`

Found by CI under load. Fixed.
