# resumed_rebuild_hangs

- **Symptom:** A resumed job stayed running without a task after a new leader had rejected its commit.
- **Cause:** The check that waits for the workers' files was dropped when the commit was proposed, so nothing started the job again.
- **Fix:** The check stays until the job is removed.
- **Cost:** None.
- **Test:** `ResumeTest.rebuildsPartAfterNewLeaderRejectsTheCommit`

Found by an independent tester (a model) of the commit verification. Fixed.
