# The final report of a delayed failure lowers the billed time

- Found by: an independent tester (a model) of the accounting of delayed ends. It was a regression of 41ba57c2.
- Symptom: A recovered job failed while its output's volume was absent. Its billed time grew to 124 s, and the final report had 21 s.
- Cause: The report was built before the wait, and only its wall time was raised.
- Fix: It takes the times of a later accounting record.
- Cost: None.
- Test: `JobMetadataTest.raisesADelayedReportToTheLaterAccounting` covers the rule. Only the tester's script covers the wait, which takes over 60 s.
