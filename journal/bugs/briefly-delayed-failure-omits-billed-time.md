# A failure that is delayed for under 60 s omits the delay from the billed time

- Found by: an independent tester (a model) of the fix for the billed time of a delayed failure (bba9ee20).
- Symptom: After `coordinator recover`, a job on two workers failed while the leader got status 403 for its output. After a delay of 50 s, it had 37 billed worker-seconds instead of 135 (A2, A14). After 100 s with a restart of the leader at 40 s, it had 145 instead of 255. After 100 s under one leader, the final value was right, but had not advanced for the first 60 s. No value decreased.
- Cause: `ClusterScheduler.proposeAccounting` skips a failing job until `isEndDelayed`, which takes 60 s. `JobReporter.raiseWallTime` then finds no later accounting.
- Fix: Every job has accounting records until its end is committed.
- Test: `ComputeAccountingTest.continuesAccountingWhileAFailureIsBrieflyDelayed`.
