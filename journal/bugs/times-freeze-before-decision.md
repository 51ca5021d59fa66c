# times_freeze_before_decision

- **Symptom:** The times of a job did not advance while the verification of its commit was retried.
- **Cause:** No accounting was proposed between the proposal of a commit and its decision.
- **Fix:** Accounting continues for a job whose stages have all completed.
- **Cost:** None.
- **Test:** `ResumeTest.recordsTimesWhileTheCommitIsVerified`

Found by an independent tester (a model) of the commit verification. Fixed.
