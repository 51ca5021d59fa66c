# Coordinators do not resume after their blocked store mounts are replaced

- Found by: an independent tester (a model) of the fix for blocked mounts (426ae52a).
- Symptom: The store's mount blocked on three coordinators for 3 minutes, and was replaced on each (`umount -l`, `mount`). Jobs stayed stalled for the observed 100 s, and both followers answered `POST /v1/store-probe` with 503 (C10, C11). After a block of 70 s, the job completed. A single coordinator did not resume after a block of 50 s. Release 0.3.0 hangs too.
- Cause: Probes that block on the old mount hold all 16 permits of `GroupRegistry.probeStore`, and those of the leader's `StoreProbe`. No permit has a timeout.
- Fix: `ProbePermits` starts a further probe after a quarter of the outage's duration, and at least 5 s, which is about 40 threads in a day.
  If that one succeeds and earlier ones are still blocked 3 s later, the leader starts a new tenure.
- Wrong guess: that the probes were all. With only them fixed, the store was reachable again, but the decision log's writer and the lease's renewal were blocked on the old mount too.
- Rejected: A timeout around each call of a directory store, which costs a change of thread per call, and needs a limit for every slow operation.
- Cost: A recovery takes up to a quarter of the outage's duration. After a block of 70 s, the job completed 9 s after the replacement. That was measured with one coordinator only.
- Tests: `BlockedStoreTest.probesAReplacedMountWhileEarlierProbesBlock` and `logsDecisionsAfterAMountIsReplacedWithoutEndingItsCalls`.
