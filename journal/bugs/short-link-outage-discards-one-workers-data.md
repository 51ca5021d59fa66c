# A short outage of all links discards one healthy worker's data

- **Found by:** an independent tester (a model) of f828b534. Open.
- **Symptom:** All links between four workers were down for 25 s and up for 25 s, repeatedly. A healthy worker counted as lost, and 237 or 527 of 1,024 source tasks were rebuilt. The output was complete.
- **Cause:** `HealthMonitor.postponeOutageVerdict` decides at once if the reported outages share one worker, and ignores the failed links to forwarders. A scripted test shows this; that the real runs had this cause is an inference.
- **Fix:** No fix was tried. Counting the links to forwarders must not delay the verdict on a reader that is really cut off, whose links to forwarders fail too.
- **Test:** `WorkerHealthTest.keepsTheOnlyHolderInUseDuringAShortOutageOfAllLinks`, marked as expected to fail.
