# Coordinators do not resume after their blocked store mounts are replaced

- Found by: an independent tester (a model) of the fix for blocked mounts (426ae52a).
- Symptom: The store's mount blocked on three coordinators for 3 minutes, and was replaced on each (`umount -l`, `mount`). Jobs stayed stalled for the observed 100 s, and both followers answered `POST /v1/store-probe` with 503 (C10, C11). After a block of 70 s, the job completed. A single coordinator did not resume after a block of 50 s. Release 0.3.0 hangs too.
- Cause: Probes that block on the old mount hold all 16 permits of `GroupRegistry.probeStore`, and those of the leader's `StoreProbe`. No permit has a timeout.
- Fix: None was attempted.
- Test: `BlockedStoreTest.probesAReplacedMountWhileEarlierProbesBlock`, expected to fail. It covers only `GroupRegistry.probeStore`, and allows 5 s for a permit; a fix with a longer timeout must adapt that.
