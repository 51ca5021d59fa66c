# A stalled job's data blocked other jobs

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** a job whose output was denied held 61% of the disks. Another job of 2 s stalled on full disks until the first was cancelled.
- **Cause:** `DiskArbiter` evicted only jobs that were themselves stalled on full disks.
- **Fix:** after the same 60 s, it first evicts a job that is stalled for another cause and has no healthy attempt. The second job now completes in 66 s.
  An evicted job also resumes if the one that it awaits has been stalled for such a cause for 60 s.
- **Cost:** the evicted job repeats its work since its last checkpoint. A job below its minimum of workers is promised to keep its progress, so it yields only to a higher priority; other jobs wait for its workers.
- **Tests:** `StalledJobEvictionTest`. Its two cases without an eviction also pass without the fix.
