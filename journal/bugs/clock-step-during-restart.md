# A coordinator's wrong clock changed wall times after a restart

## Behind (fixed)

- **Found by:** a developer (a model), as a cost of the wall time that advances in a store outage.
- **Symptom:** After a store outage and `recover` on a clock that was behind, a wall time fell from 5.3 s to 0.03 s.
- **Cause:** The new group knew only the last logged time and its own clock.
- **First fix, since replaced by the one below:** A leader that restores unfinished jobs from the decision log measures the time since their records by the entries' modification times. It advances its clock if that lags by 1 s to a day.
- **Cost:** About ten store requests in such a takeover. On S3, the result is exact only to 1 s.
- **Test:** `ClockSkewTest.keepsWallTimeOfAStoreOutageAfterRecoveryOnAClockThatIsBehind`

## Ahead (fixed)

- **Found by:** the promise checker (seed 15503), once it stepped clocks in runs with retention.
- **Symptom:** Two of three coordinators restarted with clocks 600 s ahead, and one of them led. Wall times grew by 600 s. Earlier retained data would expire that much sooner.
- **Cause:** A restarted member measures its downtime by its system clock, and had no leader from which to correct it.
- **Options:** The modification times of old entries give only a lower bound, because an entry can wait for the store, and a copy of the store changes them.
  Asking the members that stayed up fails if none did.
- **Fix:** Each leader measures its offset from the store's clock with its first log write, as an interval, and logs it. A new leader whose estimate still depends on its system clock
  moves back by as much as its own interval lies ahead, if that exceeds 1 s. Only a recovered group moves forward, because a forward step of the store's clock would otherwise expire retained data.
- **Cost:** One HEAD request per takeover, and a field in the decision log.
- **No fix possible:** If the store shares the stepped clock, as on one machine, a step during a restart leaves the same evidence as downtime.
- **Test:** `ClockSkewTest.ignoresAForwardClockStepDuringARestart`, which was an expected failure. The checker now excuses 2 s of excess wall time after a step, instead of the whole step, and seed 15503 passes.

## The store's clock steps

An independent tester (a model) of that fix stepped only the store's clock, and found two regressions.

- **Forward, then a recovery (fixed):** Retained data expired at once. While data is retained, the clock now advances only if it is behind a logged record.
  A clock that is behind by less can lower a wall time after a store outage. Test: `ClockSkewTest.keepsRetainedDataAfterRecoveryWithAStoreClockThatIsAhead`.
- **Backward, then a restart (fixed):** Wall time omitted the downtime, up to the step. A member now stores the leader's time relative to the monotonic clock, which continues until a reboot.
  If that agrees with the system clock, the store's clock is ignored. Test: `ClockSkewTest.countsDowntimeAfterABackwardStepOfTheStoreClock`.
- **Backward and forward again, then a recovery (fixed):** A second tester (a model) found that the cluster's clock regained the omitted downtime, which expired retained data that much earlier.
  A job's end now also records the system clock. Data expires only once that clock, or the length of the current tenure, confirms the retention.
  Cost: after a takeover, data can expire later by the difference between two system clocks, at most by its retention. Test: `ClockSkewTest.keepsRetainedDataAfterTheStoreClockStepsBackAndReturns`.
- **No fix possible:** After a reboot or a recovery, only the two wall clocks remain. A downtime of D with a store step of -S gives the same readings as a downtime of D - S with a coordinator step of +S.
  The leader assumes the shorter downtime, so wall times can be lower by up to S.
  coordinator's clock expires data. Measuring the offset throughout a tenure would narrow the case; that was not tried. Test: `ClockSkewTest.countsDowntimeAfterABackwardStepOfTheStoreClock`.
