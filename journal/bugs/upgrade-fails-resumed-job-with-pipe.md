# upgrade_fails_resumed_job_with_pipe

- **Symptom:** An unfinished resumed job of 0.3.0 failed after the upgrade, because its unchanged program counted as changed.
- **Cause:** Workers compared a digest of the new algorithm with one that 0.3.0 had recorded.
- **Fix:** Such a job is checked with the algorithm of 0.3.0.
- **Cost:** Workers receive the stage identities of every resumed job.
- **Test:** `LegacyProgramDigesterTest`

Found by an independent tester (a model) of the operator tools. Fixed.
