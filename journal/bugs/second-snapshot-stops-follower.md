# A follower that received two snapshots in a row stopped applying entries, and exited

Found by an independent tester (a model) of operations, who replaced a coordinator while the leader wrote its next snapshot. Release 0.3.0 has the bug.

- **Symptom:** The follower stopped applying entries, and exited.
- **Cause:** Ratis 3.3.1 acknowledges a snapshot before loading it. If the next one arrives during the load, `StateMachineUpdater.reload` overwrites the new
  `RELOAD` with `RUNNING`. The updater then polls for a purged entry forever, which also blocks the server's shutdown.
- **Fix:** `MetadataStateMachine.pause`, which precedes each installation, waits until the updater has left `RELOAD`. Waiting only for `reinitialize` would leave a race.
- **Cost:** `SnapshotReloads` reads private fields of Ratis. The test fails if an upgrade renames them.
- **Test:** `SnapshotInstallationTest.loadsASnapshotThatArrivesWhileThePreviousOneLoads`.
