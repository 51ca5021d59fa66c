# A pending cancellation keeps its disks and its fleet (open)

Found by an independent tester (a model) of 2f62f336. No fix was tried.

- **Symptom:** A recovered job was cancelled while its output directory was absent. A job of higher priority was stalled on full disks for 150 s, and three idle autoscaled workers stayed for 110 s, until the runs ended.
- **Cause:** `CancellationPending` sets `isEnding`, which the scheduler assumes to be brief, so `DiskArbiter` does not evict the job. That is a regression of 2f62f336. The job's demand for workers apparently still counts too.
- **Test:** `StalledJobEvictionTest.evictsAJobWhoseCancellationIsPending` is expected to fail. The fleet has no test.
