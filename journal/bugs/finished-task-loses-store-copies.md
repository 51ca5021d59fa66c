# A divided task was repeated although the store had its pieces

A lead from testing: one run recomputed a whole job after two losses of the leader and the fleet.

- **Symptom:** losses during the stage did not repeat it. A loss of all workers directly after the stage did, with or without the leader: 36.5 s were recomputed, with 36 copies in the store.
- **Cause:** a finished task's pieces were dropped once a second worker had its result, before the result's upload. A new leader restored no piece of a finished task.
- **Fix:** pieces with store copies are kept until the result is in the store, for up to 10 s. A new leader restores the listed pieces of a lost result that is required, without counting their time again.
  The run that kills the leader now recomputes 3.3 s.
- **Cost:** those pieces use disk space for that time. If no upload follows within it, a loss of all holders still repeats the task.
- **Test:** `StoreCopySimulationTest.piecesOfAFinishedTaskSurviveUntilItsCheckpoint`; three of its four cases fail without the fix.
