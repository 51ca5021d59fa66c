# A pending cancellation kept its disks and its fleet

- **Found by:** an independent tester (a model) of 2f62f336.
- **Symptom:** A recovered job was cancelled while its output directory was absent. A job of higher priority was stalled on full disks for 150 s, and three idle autoscaled workers stayed for 110 s, until the runs ended.
- **Cause:** `CancellationPending` sets `isEnding`, which the scheduler assumed to be brief. `DiskArbiter` did not evict the job, `FleetSizer` counted its stages, and a retiring worker
  waited for copies that an ending job never makes. A failure that waits for the same check, and a refused publication, held their resources in the same way.
- **Fix:** `JobRun.isEndDelayed` is set by a pending cancellation, or after 60 s of a failure ([not of a commit](long-commit-check-loses-retained-data.md)). Such a job is evicted first, keeps no other job suspended, and keeps no worker.
  Measured on three workers: the blocked job completed after 75 s instead of staying stalled, and the fleet fell to one worker after its startup time instead of staying at three.
- **Cost:** A job that resumes it rebuilds the files of the evicted disks and the released workers. Its checkpoints stay.
- **Rejected:** Using `isEnding` itself, because every failed job could lose retained files in the milliseconds before its end. Evicting every delayed job at once loses them without need.
- **Tests:** `StalledJobEvictionTest.evictsAJobWhoseCancellationIsPending` and `resumesTheEvictedJobIfTheCancellationOfTheOtherIsPending`; `UsableWorkersTest.releasesTheWorkersOfAJobWhoseEndIsDelayed`.

**A lead that reading refuted:** `isEnding` stays set if a pending cancellation is rejected. The state machine rejects one only after the job's commit or end, which set `isEnding` anyway.

**A lead that a test confirmed:** `DiskArbiter` never acted while a worker was expected, which is always under routine revocations or failing launches.
It now waits for such workers for the arrival timeout, as `isEvictionDue` does (`evictsAJobWhileSomeWorkerIsAlwaysExpected`). This was not run on real processes.
