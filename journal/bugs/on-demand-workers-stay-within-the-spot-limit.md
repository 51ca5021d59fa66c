# `--max-on-demand` added no worker to a full spot fleet

- **Found by:** an independent tester (a model) who followed the manual as a user.
- **Symptom:** With 3 spot and 3 on-demand workers allowed, a job ran on 3 and missed its deadline.
- **Cause:** The on-demand target was a fraction of at most 1 of the usable workers, which the spot limit caps.
- **Fix:** If even the full spot fleet is too slow, the fraction is the steady rate that meets the deadline, up to what the tasks can use. Unlike in a shortage, it is not deferred, because a later speed-up beyond the measured fleet is a guess.
- **Cost:** Such a job now buys on-demand machines, as the manual says.
- **Test:** `FleetLimitsTest.addsOnDemandMachinesToAFullSpotFleetOnlyForTheDeadline`
