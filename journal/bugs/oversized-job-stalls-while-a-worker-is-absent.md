# A job that exceeds the fleet's disks never ended while a worker was absent

Found by the maintainers, as a cost of the [rule for failing a job](revocations-fail-valid-jobs.md).

- **Symptom:** the job neither completed nor failed.
- **Cause:** any unreplaced loss made a full disk inconclusive, and every result retracted the earlier faults. A large spot fleet always lacks a worker,
  and each replacement has room for a few results, so such a job was billed without end.
- **Decision:** the brief's jobs must survive revocations, so a job that may fit on the complete fleet still stalls without a timeout. Only its own size can fail it.
- **Fix:** `FailureRule` compares one copy of the stage and its inputs with the disks of the complete fleet, in which every absent worker has the largest known disk.
  Unfinished tasks count with half of the mean result, and only once the measured bytes fill half of the registered disks. An excess fails the job after 8 minutes of full disks.
- **Cost:** the estimate can fail a job that would fit, if its disks are full and its remaining tasks write under half of the mean. A job that is too large only together
  with its other stages, or whose stage has no result, still stalls while a worker is absent.
- **Two bugs of that fix,** found by an independent tester (a model) of faults, failed valid jobs: a self-join's input counted twice, and a new leader did not know a lost worker's large disk.
  Each input now counts once, and the largest disk budget is replicated.
- **Tests** in `FailureRuleTest`: `failsDespiteAbsentWorkersOnlyIfTheirDisksWouldNotSuffice`, `countsTheInputOfASelfJoinOnce`, `remembersTheDiskOfALostLargeWorkerUnderANewLeader`.
  Stages that are too large only together [were added later](full-disks-block-stages-that-fit-in-turn.md).
