# A leader's pause within a batch of events repeated a finished task

- **Found by:** the promise checker, and an independent tester (a model) of the known issues.
- **Symptom:** After a pause of 1.8 s, a task started again 2 s after its end.
- **Cause:** The loop looked for a pause only after its wait for events. One during the batch led straight to a scheduling pass, with the workers' reports still in the sockets.
- **Fix:** It also looks just before the pass, and then reads first. It skips no two passes in a row.
- **Cost:** One reading of the thread's CPU time per pass.
- **Test:** `SchedulerFailureTest.schedulesOnlyAfterTheReadDelayOfAPauseWithinABatchOfEvents`
