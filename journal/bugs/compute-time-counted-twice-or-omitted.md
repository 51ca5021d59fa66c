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

**Open: near a job's end, too little work follows to absorb that excess** (`removesTheIdleTimeOfASilentWorkerFromTheComputeTime`). An independent tester (a model) of the scheduler saw 4.67 s instead of 2.59 s.
A lower final value would break the promise that times never decrease. Counting running attempts only up to their worker's last report is not sufficient, because the write-off at the loss raises the value too.
No fix was tried.

**Open: a failed or cancelled job omits the tasks of a worker that is cut off at its end** (checker seed 21009; `countsATaskWhoseWorkerIsSilentWhenTheJobFails`). The leader had not heard of their start, so it cannot tell them
from leases that never ran. A wait for the worker timeout would cover only short partitions, and delay each failure and cancellation. It was not tried.

**Open: compute and billed times stand still in a store outage** (`StoreOutageTest.advancesBilledTime`). They cannot advance, never decrease and be true. Take two runs, in which
all coordinators and workers lose their disks at the start of an outage, or at its end. Both leave the same store, so a recovered group reports the same times. If the second run
had shown later times, the group would either lower them, or bill the first run for workers that no longer existed.

A cumulative meter on each worker would be exact, but needs a replicated reading for each job and worker.

The first fix of the wall time took it from the replicated accounting alone. The checker's seed 31 then saw it fall after a recovery, until the first accounting.

**Cost:** a registration grows by up to 256 attempts and 256 slot periods per job.
