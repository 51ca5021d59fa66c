# `reused_compute_seconds` uses the core count of the resuming job

- Found by: an independent tester (a model) of the fix b7bf726e.
- Symptom: A job with `withCores(1)` reported 3.4 compute-seconds. Resumed with `withCores(4)`, it reported 13.7 as reused, against 3.3 on 0.3.0. `compute_seconds` is correct.
- Cause: The constructor of `JobReuse` multiplies the earlier times by the new plan's core count. `StageResult` does not record the earlier count.
- Fix: `StageCompleted` records the core count beside the times.
- Test: `ResumeTest.countsTheCoresOfTheEarlierJobAsReused`.
