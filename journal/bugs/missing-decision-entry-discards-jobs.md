# missing_decision_entry_discards_jobs

- **Symptom:** With the oldest objects of `decisions/` absent, `coordinator recover` exited with 0, and the cluster started without its jobs.
- **Cause:** `DecisionLog.readLastEntry` treated an absent entry 1 as an empty log.
- **Fix:** Without a usable hint it lists `decisions/`. `recover` replays the log before it fences the group, and refuses if a necessary entry is absent.
- **Cost:** One listing of `decisions/` when a coordinator starts or recovers.
- **Test:** `RecoveryTest.keepsJobsWhenOldEntriesAreAbsent`, `refusesRecoveryWithoutANecessaryEntry`

Found by an independent tester (a model) of the operator tools. Fixed.
