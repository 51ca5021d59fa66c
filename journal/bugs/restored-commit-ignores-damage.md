# restored_commit_ignores_damage

- **Symptom:** If a backup held a job's commit decision, the restored job completed although its published output was damaged.
- **Cause:** Only the decision verified an earlier output. The publication accepted the job's manifest.
- **Fix:** The publication reads an output that it has found, if the log knows the commit as unpublished or the job predates a recovery. On damage it records a denial and `output_found`, so that the cleanup keeps the parts, and fails the job.
- **Cost:** Such a job reads its output once more. The log does not distinguish a restore from another recovery, so a job also fails if its group is lost between the atomic step and its end, and a user removes files but not the manifest meanwhile.
- **Limit:** A decided job rebuilds no parts, so it does not publish an S3 output again that has been deleted.
- **Test:** `CommitVerificationTest.failsRestoredCommitWhosePublishedOutputIsDamaged`, `RefusedPublicationTest.verifiesThePublishedOutputOfARestoredAttempt`

Found by an independent tester (a model) of restores. Fixed.
