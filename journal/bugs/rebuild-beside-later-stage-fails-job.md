# One revocation failed a job whose rebuild did not fit beside a later stage

Found by an independent tester (a model) of the core. Two inputs of a join had been computed one after the other. The rebuild of the first needed an evicted stage, which did not fit beside the second.

- **Symptom:** a job that completes without a fault failed on full disks after one revocation.
- **Cause:** a stage with an incomplete consumer was evicted only if its own inputs were missing. The rebuild's full disks then counted as evidence against the job.
- **Fix:** where full disks would fail a job with a pending rebuild, `DiskArbiter` evicts every stage that was completed later than the earliest such rebuild.
  Those stages then run, or are restored, in the order of their first completion, in which they have fitted before.
- **Cost:** the job first stalls for the workers' startup time, and for as long as a worker that was lost during it is unreplaced. Later stages without a checkpoint are computed again.
- **Test:** `RebuildSpaceTest.evictsALaterInputOfAJoinUntilTheEarlierOneIsRebuilt`. The wait for an unreplaced worker [was limited later](full-disks-block-stages-that-fit-in-turn.md).
