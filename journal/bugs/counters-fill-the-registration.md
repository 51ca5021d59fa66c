# Counters fill a worker's registration and the leader's heap

- **Found by:** An independent tester (a model) of limits.
- **Symptom:** With 1,000 counters, a worker deleted all but about 2,300 partitions at a failover. The leader kept 110 kB for each finished task of a running stage.
- **Cause:** The worker measured each file with its counters, although it sends none for a completed stage. An invitation listed only the stages that had completed before the tenure, so a reconnection to the same leader had that effect too.
  The leader kept a parsed map for each file.
- **Fix:** The worker measures what it sends, and omits the counters of runs and uploaded files of completed stages too. Invitations list the current stages. The leader keeps two arrays per file, with shared names: 12 bytes per counter, by their layout.
- **Open:** The files of a running stage are still registered with their counters, so one worker keeps about 2,300 of those.
- **Tests:** `InventoriesTest.keepsThePartitionsOfCompletedStagesWhateverTheirCounters`, `StandbyTest.invitesWithTheStagesThatHaveCompletedUnderTheSameLeader`, `FileSideOutputTest`.
