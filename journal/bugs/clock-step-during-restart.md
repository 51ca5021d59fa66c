# A coordinator's wrong clock changed wall times after a restart

## Behind (fixed)

- **Found by:** a developer (a model), as a cost of the wall time that advances in a store outage.
- **Symptom:** After a store outage and `recover` on a clock that was behind, a wall time fell from 5.3 s to 0.03 s.
- **Cause:** The new group knew only the last logged time and its own clock.
- **Fix:** A leader that restores unfinished jobs from the decision log measures the time since their records by the entries' modification times. It advances its clock if that lags by 1 s to a day.
- **Cost:** About ten store requests in such a takeover. On S3, the result is exact only to 1 s.
- **Test:** `ClockSkewTest.keepsWallTimeOfAStoreOutageAfterRecoveryOnAClockThatIsBehind`

## Ahead (open)

- **Found by:** the promise checker (seed 15503), once it stepped clocks in runs with retention.
- **Symptom:** Two of three coordinators restarted with clocks 600 s ahead, and one of them led. Wall times grew by 600 s. Earlier retained data would expire that much sooner.
- **Cause:** A restarted member measures its downtime by its system clock, and had no leader from which to correct it.
- **Not tried:** The store's clock gives only a lower bound, because an entry can wait for the store. A new leader could ask the members that stayed up for their estimate. If none did, a step cannot be told from downtime.
- **Test:** `ClockSkewTest.ignoresAForwardClockStepDuringARestart`
