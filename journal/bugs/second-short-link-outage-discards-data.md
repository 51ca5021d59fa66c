# A second short outage of all links discards data (open)

Found by an independent tester (a model) of d680b464. No fix was tried.

- **Symptom:** After two outages of 18 s, 60 s apart, four of six workers were quarantined and 68 tasks were rebuilt. The output was correct.
- **Cause:** `HealthMonitor` keeps an outage's start for 120 s, so the healthy interval counts towards the 60 s that it waits.
- **Test:** `WorkerHealthTest.keepsTheFleetDuringASecondShortOutageWithinTwoMinutes` is expected to fail.
