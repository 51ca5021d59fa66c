# Compute time was counted twice, or omitted

Found by independent testers (models) of reports and of the request history, and by the promise checker (seed 15116).

| Symptom | Cause | Fix | Test in `ComputeAccountingTest` |
| --- | --- | --- | --- |
| One slot had 114 compute-seconds in 40 s. | A silent worker's attempts were written off, and adopted again with their whole time. | Each job keeps the written-off time by worker, in its accounting record. A registration takes it back, up to the time that it adds. | `countsAnAttemptOnceIfItsSilentWorkerReturns`, `countsAnAttemptOnceIfItsWorkerMissesTheGracePeriod` |
| A result that crossed its cancellation counted twice. | The same. | The reported time replaces the estimate. | `countsAResultThatCrossesItsCancellationOnce` |
| A wait for the store counted as useful time. | An attempt's clock ran during its upload, and for an adopted attempt without a slot. | It stops when the attempt leaves its slot. | `countsNoWaitForAnUpload`, `countsNoWaitOfAnAdoptedAttemptWithoutASlot` |
| A rebuild that ended without a leader was missing. | A registration showed only its file. | It lists recent rebuilds and failures with their ages. The leader counts those after the last accounting. | `countsARebuildThatEndsWithoutALeaderOnce`, `EndedAttemptsTest` |
| The times stood still while a publication was retried. | A job that was ending had no accounting. | It has until its end. | `replicatesTimesWhileTheOutputIsPublished` |
| The wall time stood still during a store outage. | Replies showed only logged times. | It follows the leader's clock. The compute and billed times stay at their logged values, and `accounted_wall_seconds` gives their age. | `ComputeTimeTest.advancesWallTimeWhileANewLeaderAwaitsWorkers`, `WebPageIT` |

A cumulative meter on each worker would be exact, but needs a replicated reading for each job and worker.

The first fix of the wall time took it from the replicated accounting alone. The checker's seed 31 then saw it fall after a recovery, until the first accounting.

**Cost:** the wall time can fall back if the group is recovered after a store outage by a coordinator whose clock is behind. Unlogged compute and billed times
could fall after any such recovery, so they are still not shown. A registration grows by up to 256 attempts per job.
