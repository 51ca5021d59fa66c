# Two jobs deadlocked on full disks if one waited for a restore

Found by an independent tester (a model) of the core, before its release: a second job filled the disks of replaced workers before the first had restored its checkpoint.

- **Cause:** only a failed attempt marked a job as blocked on a full disk, so [`DiskArbiter`](jobs-deadlock-on-full-disks.md) saw one blocked job.
  A suspended job could also fill the disks again, with restores that were in flight and with those of store copies.
- **Fix:** a restore that exceeds the disk budget marks its job too. A suspended job's late files are evicted, and its store copies are restored only after it resumes.
  Decodes need no change, because a rebuild replaces one that keeps failing.
- **Cost:** the suspended job restores its evicted files again.
- **Tests:** `RestoreFailureTest.suspendsAJobWhoseRestoreExceedsTheDiskBesideAnotherJob`, `TransferTest.reportsThatARestoreExceedsTheDiskBudget`.
