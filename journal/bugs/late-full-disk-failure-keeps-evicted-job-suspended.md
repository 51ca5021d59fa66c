# A late failure on a full disk keeps an evicted job suspended

- **Found by:** a developer (a model), with a scripted test. It was not seen on real processes. Open.
- **Symptom:** A job is evicted for one that cannot write its output. If an attempt of that one exceeds a disk budget before the files are deleted, the evicted job waits until it has ended.
- **Cause:** The failure sets `fullDiskMicros` again, and failures of another kind do not clear it, so `DiskArbiter.updateResumptionTime` keeps postponing the resumption.
- **Fix:** No fix was tried. The resumption could depend on `WorkerFailures.hasFullDisk`, which describes only the last failure.
- **Test:** `StalledJobEvictionTest.resumesTheEvictedJobIfTheDisksWereFullBrieflyAfterTheEviction`, marked as expected to fail.
