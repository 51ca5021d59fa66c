# Scans of split gzip files deadlocked a job after a failover

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** The leader and the workers that scanned the first ranges were lost. Attempts that waited for those scans filled the remaining slots, and no task finished.
- **Cause:** `ScanAdvancer` cancels a waiting attempt whose predecessor has no lease, unless it has started. An adopted attempt counts as started once it has its inputs.
- **Fix:** It asks whether the attempt has held a slot, as `StallDetector` already did (`Attempt.hasHeldSlot`).
- **Cost:** None.
- **Test:** `SequentialSplitsTest.newLeaderFreesTheSlotsThatWaitForALostScan`
