# evicted_job_waits_for_lower_priority_job

- **Trigger:** A stalled job is evicted for a lower-priority job that lacks disk space.
- **Symptom:** It waits for the end of that job, even after the cause of its own stall has ended.
- **Cause:** `DiskArbiter.holdsIdleData` ignores priorities unless the job lacks workers, and `updateResumptionTime` postpones the resumption while the awaited job runs. This is a regression of the eviction of stalled jobs.
- **Fix:** No fix was tried.
- **Test:** `StalledJobEvictionTest.resumesAHigherPriorityJobAfterItsStallEnds`, marked as expected to fail.

Found by an independent tester (a model) of stage reuse and eviction. Open.
