# evicted_job_waits_for_lower_priority_job

- **Found by:** an independent tester (a model) of stage reuse and eviction.
- **Symptom:** A stalled job was evicted for a lower-priority job that lacked disk space. It waited for the end of that job, even after the cause of its own stall had ended.
- **Cause:** `DiskArbiter.updateResumptionTime` postponed the resumption while the awaited job ran, at any priority. This was a regression of the eviction of stalled jobs.
- **Fix:** A job with the higher priority resumes after 60 s, and that time doubles with each such eviction. Only a retry shows whether its stall has ended.
  On real processes, the suspension ended after 60 s instead of with the other job. The resumed job still waits for the slots of running tasks.
- **Rejected:** A constant interval, because each retry can evict the other job, which would never finish. Never evicting a higher priority, because one denied output would block all other jobs.
- **Cost:** While the stall lasts, each retry rebuilds the job's data, and can make the other job rebuild too. A new leader starts again at 60 s.
- **Tests:** `StalledJobEvictionTest.resumesAHigherPriorityJobAfterItsStallEnds` and `doublesTheSuspensionOfAHigherPriorityJobWithEachEviction`.
