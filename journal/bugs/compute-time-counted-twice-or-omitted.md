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
| A worker's results were omitted if two leaders and then the worker died (checker seed 34). | A leader replicated nothing while it awaited workers. | After registrations it repeats the last accounting record, with a provisional compute time. | `countsAResultThatOnlyAShortLivedLeaderHasSeen` |
| A worker that died with the leader lost replicated time too: 40 s instead of 50 s. Found by a developer (a model), by reading; one real run did not show it. | The new leader took the larger of the replicated time and the workers' time, so the survivors' later work replaced the lost worker's. | A registration lists when its latest attempts held their slots. The leader adds the time after the record, if a worker stays absent. | `keepsTheTimeOfAWorkerThatDiesWithTheLeader` |
| The wall time fell by 1.2 s under one leader (checker seed 15116, after the fix of the wall time above). | An unlogged end had removed the accounting record, which left the leader's clock less 2 s. | The end's own wall time counts. | `StoreOutageTest.keepsWallTimeWhileTheEndIsUnlogged` |
| Results counted twice if one leader lost their worker and the next adopted it: 112 s instead of 81 s. Found by an independent tester (a model) of faults. | The first leader wrote off its attempts, and the next its results. The registration took back only the attempts. | A worker that has missed a takeover takes back both. | `countsResultsOnceIfTheNextLeaderAdoptsALostWorker` |
| A final report could have lower times than an earlier reply. Found by reading. | An accounting record could be committed between the report's creation and its commit. | The state machine gives the end the later times. | `MetadataStateTest.keepsTimesOfAnAccountingThatOvertakesTheEnd` |

**An attempt that ended while its worker was cut off counted until the worker timeout** (`countsNoIdleTimeBeforeTheLossOfASilentWorker`). This fits the remaining error of the handover above: 96 s
instead of 85 s on four slots. Taking back the whole write-off would omit results that another attempt has replaced. The loss now records the worker's last report, and the
registration's slot periods since then bound the write-off (`keepsTheTimeOfASilentWorkersResultThatAnotherHasReplaced`). A reported compute time never decreases, so later work absorbs the excess first.
For a worker that never returns, no process knows the true time.

**Near a job's end, too little work followed to absorb that excess.** An independent tester (a model) of the scheduler saw 4.67 s instead of 2.59 s; it is now 2.53 s.
The scheduler now gets heartbeats, and an accounting record counts each attempt only up to its worker's last response. The rest is replicated separately. The worker's
return replaces it by the true time, and otherwise the final report includes it. So a running job's compute time lags by up to one heartbeat per slot.
`removesTheIdleTimeOfASilentWorkerFromTheComputeTime` now sends that last heartbeat, with the same excess of 3 s and the same tolerance, and also replaces the leader.

**After `recover`, the time since the last logged accounting was omitted** (checker seed 23023, and 10 to 15 s of a running task for an independent tester, a model).
A worker that holds results of lost records deletes its jobs, and the leader counted only the files that it listed. That missed running attempts, failures, rebuilds, and results that
the old leader had already deleted. The takeover also dropped the unclaimed time as an error of estimation, because all workers had returned. Now such a registration's slot periods count,
and so does the unclaimed time. The history of 23023 was not kept, so the cause is shown by tests, all of which fail without the fix:

| Test in `ComputeAccountingTest` | Before | True |
| --- | --- | --- |
| `countsTheAttemptsWhoseRecordsARecoveryHasLost` | 40 s | 60 s |
| `countsDiscardedAttemptsOnceIfTheirWorkerRepeatsItsRegistration` | 20 s | 30 s |
| `keepsDiscardedAttemptsThatOnlyAShortLivedLeaderHasSeen` | 20 s | 30 s |
| `countsDiscardedAttemptsOnceAfterTheGracePeriod`, running and ended | 20 s and 55 s | 35 s |

By reading, a worker also forgot its slot periods with the job. That lost the same time if `recover` dropped the job's unlogged end, or if the leader died just after the discard. A registration now has the
periods of the worker's last eight deleted jobs (`countsTheAttemptsOfAJobWhoseEndARecoveryHasLost`, `countsADeletedJobOnceAfterItsDiscard`).
Delaying each end until it is logged would have covered only the first case, and would keep a failed job's tasks and files during a store outage.

**No fix exists: a failed or cancelled job omits the tasks of a worker that is cut off at its end** (checker seed 21009; `countsATaskWhoseWorkerIsSilentWhenTheJobFails`).
Take two runs in which the leader sends a lease and the job then fails. In the first, the worker dies before it gets the lease. In the second, it gets the lease, is cut off, and runs the task.
The first job must end at some time T, because a revocation blocks no job. If the second run's partition outlasts T, the leader has the same events, and logs the same final report, which never changes.
The true times differ, so one report is wrong. A wait would only exclude partitions shorter than itself, such as the test's. It would delay failures and cancellations, and was not built.

**No fix exists: compute and billed times stand still in a store outage** (`StoreOutageTest.advancesBilledTime`). Take two runs in which all coordinators and workers die and lose their disks:
at the start of an outage, or at its end. Both leave the same store, so groups that are recovered at the same time report the same value V. A true value in the first run excludes the outage.
Times never decrease across a recovery, so no reply of the second run may exceed V. Its leader cannot know that such a loss will not follow, so this bounds the replies of every outage.

A cumulative meter on each worker would be exact, but needs a replicated reading for each job and worker.

The first fix of the wall time took it from the replicated accounting alone. The checker's seed 31 then saw it fall after a recovery, until the first accounting.

**Cost:** a registration grows by up to 256 attempts and 256 slot periods per job, and by 256 slot periods for each of eight deleted jobs.
