# A job whose rebuild of an output part kept failing stayed `running`

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** A part was absent at the commit, and the store refused its rebuild 84 times in 81 s. The job had no stall reason.
- **Cause:** `StallDetector` skipped a job whose stages had all completed, which is also true during that rebuild.
- **Fix:** It skips such a job only while no part is being rebuilt. The job is now stalled after 11 s, with the error.
- **Cost:** One pass over the parts per review, between the last stage and the commit's proposal.
- **Test:** `StallReportTest.reportsTheFailingRebuildOfAnOutputPart`
