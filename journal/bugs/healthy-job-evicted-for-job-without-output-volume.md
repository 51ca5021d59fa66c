# A healthy job was evicted repeatedly for a job without its output volume

- **Found by:** an independent tester (a model) of eviction.
- **Symptom:** A job whose output volume was absent held 60% of the disks. A job of equal or lower priority, which fitted only alone, was evicted every two minutes and never finished.
- **Cause:** While the second job filled the disks, the sink tasks of the first exceeded the disk budget before they reached the volume. Both jobs then counted as stalled on full disks, and the first had precedence.
- **Fix:** If an evicted job resumes while the other is stalled without a full disk, `DiskArbiter` ranks that other job last until its next result. Only the order of the blocked jobs changes.
  On real processes, the second job now completed after about 200 s at equal priorities, and 305 s at a lower one.
- **Cost:** The healthy job is still evicted once, and again in each retry of a job with a higher priority, whose interval doubles. A new leader forgets the rank.
- **Rejected:** Clearing `fullDiskMicros` on any other failure, because the attempts may not get that far while the disks are full.
- **Test:** `StalledJobEvictionTest.evictsAJobThatHasHadTheDisksWithoutAResult`.
