# A repeating exception of the scheduler blocked all jobs

Found by a reviewer (a model) of the documents. No such exception is known, so the test injects one.

- **Symptom:** every job stalled, without the error in its reason.
- **Cause:** each new scheduler got the same jobs, and threw again. The jobs' stall reason did not name the error.
- **Fix:** `SchedulerFailures` excludes one more job from each scheduler after the third, youngest first, until one runs for 16 s. A job fails if it is found twice in this way,
  and the scheduler has run with another job. Attributing the exception inside the scheduler was the alternative, but most passes cover all jobs.
- **Cost:** a valid job that is excluded during the search keeps only its checkpoints. A job that is alone, or an exception that every job causes, stalls with the error.
  An exception that repeats less often than every 16 s starts no search; other jobs advance between those.
- **Tests:** `SchedulerFailureTest`, `SchedulerFailuresTest`.
