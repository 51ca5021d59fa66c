# A resumed job with two scatters crashes the scheduler

Found by an independent tester (a model) of [the reuse after a scatter](resume-reuses-nothing-after-a-scatter.md), in unreleased code. Fixed.

- **Symptom:** A stage gathers one scatter, and looks up the gathered dataset of a later one, which ends first. With `--resume`, every scheduler throws a `NullPointerException`, and the job never ends.
- **Cause:** The stage is decided in the round of the later scatter, and that round waited only for that scatter. It digested branches that were still running.
  By reading, it could also have reused a stale stage, if the only unfinished branches were new ones that had not started.
- **Fix:** A round waits for the scatter of each of its gathering stages.
- **Cost:** None.
- **Test:** `ResumedCohortTest.awaitsTheGatheredScatterIfALaterOneEndsFirst`
