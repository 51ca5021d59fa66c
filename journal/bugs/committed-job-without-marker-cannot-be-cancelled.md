# committed_job_without_marker_cannot_be_cancelled

- **Symptom:** If a directory output's attempts were deleted after the commit decision, the job stalled and could not be cancelled.
- **Cause:** An absent marker counted as an outage, and only a denial made a decided job cancellable.
- **Fix:** An absent marker counts as a denial. The replicated publication state still refuses the cancellation if a rename can have been applied.
- **Cost:** None.
- **Test:** `CommitVerificationTest.cancelsCommittedJobWhoseAttemptsDirectoryIsDeleted`

Found by an independent tester (a model) of publication. Fixed.
