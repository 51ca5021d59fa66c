# A long commit check made an autoscaled fleet discard retained data

- **Found by:** an independent tester (a model) of delayed ends. It was a regression of 41ba57c2, without any fault.
- **Symptom:** The leader needed 90 s to read the output of a job with `--retain-completed --min-workers 3`. Two workers were released with their data, the job was reported as stalled, and `--resume` rebuilt 626 of 1,024 tasks.
- **Cause:** `JobRun.updateEndDelay` treated 60 s of any end as a wait for the output, although a commit reads all of it.
- **Fix:** A job whose stages are all complete is delayed only by a pending cancellation.
- **Cost:** A [blocked commit](blocked-commit-keeps-resources.md) keeps its disks and workers again.
- **Test:** `UsableWorkersTest.keepsTheWorkersOfAJobDuringALongCommitCheck`. The second case of `releasesTheWorkersOfAJobWhoseEndIsDelayed` asserted the bug, and now uses a failure.
