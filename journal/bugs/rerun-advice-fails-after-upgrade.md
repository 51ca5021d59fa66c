# rerun_advice_fails_after_upgrade

- **Symptom:** A resumed job of 0.3.0 that found a stale stage after the upgrade advised `--rerun`, which the leader refuses for a job of another release.
- **Cause:** The message ignored which release had planned the job.
- **Fix:** Such a job advises a submission without `--resume`.
- **Test:** `ResumeTest.advisesARerunOnlyForAJobOfThisRelease`

Found by an independent tester (a model) of the operator tools. Fixed.
