# A second short outage of all links discarded data

- **Found by:** an independent tester (a model) of d680b464.
- **Symptom:** After two outages of 18 s, 60 s apart, four of six workers were quarantined and 68 tasks were rebuilt. The output was correct.
- **Cause:** `HealthMonitor` kept an outage's start for 120 s, so the healthy interval counted towards the 60 s that it waits.
- **Fix:** Until the verdicts, 20 s without a lasting outage restart the wait. The 120 s apply only after them, when quarantined workers cause no reports.
  With the same two cuts on six real workers, four counted as lost before the fix, and none after it. One was drained for broken links, which loses no data.
- **Rejected:** Summing the outages' durations, because a series of short ones would still reach 60 s.
- **Cost:** A network that fails for under a minute at a time only slows jobs, however often it does.
- **Tests:** `WorkerHealthTest.keepsTheFleetDuringASecondShortOutageWithinTwoMinutes` and `keepsTheFleetDuringASeriesOfShortOutages`.
  `repeatsTheVerdictsOfALongOutageWithoutAnotherDelay` guards the 120 s.
