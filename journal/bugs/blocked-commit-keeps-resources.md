# A blocked commit keeps its disks and its fleet

- **Found by:** a developer (a model), by reading. Open.
- **Symptom:** While a commit cannot read or publish the output, the job is not evicted for a job that lacks disk space, and an autoscaled fleet keeps its workers. A scripted test shows the second; neither was run on real processes.
- **Cause:** The scheduler does not learn whether the leader's check and publication make progress.
- **Fix:** 41ba57c2 used a timeout of 60 s, which [lost retained data without a fault](long-commit-check-loses-retained-data.md), and was undone for commits. An event for the leader's failed attempts could set `JobRun.isEndDelayed`; that was not tried.
- **Test:** `UsableWorkersTest.releasesTheWorkersOfAJobWhosePublicationIsRefused`, marked as expected to fail.
