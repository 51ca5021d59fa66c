# A job of lower priority kept a large worker

Found by an independent tester (a model) of the scheduler, without a fault. It was a regression of [an earlier fix](jvm-allocation-starves-jobs.md).

- **Symptom:** a dedicated job with priority 10 ran its commands on one of two large workers, while a job with priority 0 kept starting commands on the other.
- **Cause:** the job's small workers counted towards its limit of two, and were exchanged only for workers that no command used.
  In addition, a group without a large worker took one from any group that had two.
- **Fix:** transfers and exchanges compare the priorities of the commands that can use the worker. With equal priorities, each group still gets one.
- **Tests:** `exchangesEachSmallWorkerForALargeOneOfALowerPriority` and `dividesLargeWorkersByPriority` in `DedicatedJvmTest`.
