# staged_files_are_not_verified

- **Symptom:** Files under a job's attempts directory were lost while a store outage delayed its commit record. The job completed with a manifest without parts, with a corrupt part, or without an output.
- **Cause:** The verification read the attempts, not the staged links, and accepted the absence of all parts. An absent staging directory always counted as published.
- **Fix:** Each attempt verifies the staged manifest and files. An absent staging directory fails the job, unless the decision log has an attempt at the rename.
- **Cost:** A few `stat` calls per file.
- **Test:** `CommitVerificationTest.failsJobWhoseStagedPathIsDeleted`, `failsJobWhoseAttemptsAndStagedPartsAreDeleted`, `failsJobWhoseStagedLinkIsReplacedByADamagedCopy`

Found by an independent tester (a model) of the latest fixes. Fixed.
