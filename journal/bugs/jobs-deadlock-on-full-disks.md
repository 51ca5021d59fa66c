# Two jobs whose data filled the disks together waited for each other

Found by a developer (a model) who reviewed the [rule for failing a job](revocations-fail-valid-jobs.md), before its release. Earlier releases failed one of the jobs.

- **Symptom:** neither job progressed or failed.
- **Cause:** a disk that holds another job's data is no evidence against a job, and neither job's data was evictable.
- **Fix:** `DiskArbiter` evicts the files of the job with the lowest priority, or the youngest, and suspends it until the other has ended.
- **Cost:** the jobs wait for 60 s, and the suspended one recomputes from its last checkpoint.
- **Test:** `FailureRuleTest.runsTwoJobsInTurnWhoseDataFillsTheDiskTogether`.
