# A leader that was elected during a store outage posted no stall

- **Found by:** an independent tester (a model) of the operator's tools.
- **Cause:** Both notifiers started after the tenure had read the decision log.
- **Fix:** That of stalls starts at once. Until the scheduler runs, it takes the unfinished jobs from the Raft state.
- **Cost:** Such a leader cannot tell whether a submission was acknowledged, so it can post the stall of one that was not.
- **Test:** `MonitoringTest.postsTheStallUnderALeaderThatCannotReadTheDecisionLog`
