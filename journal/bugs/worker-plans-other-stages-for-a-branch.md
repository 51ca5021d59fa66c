# A worker planned other stages for a branch than the leader

Found by an independent tester (a model) of combined features, without a fault. A branch that called one helper before and after a `broadcast()` join failed with
`IndexOutOfBoundsException`. With branches of two shapes, a task ran another stage's code, and the exception excluded a healthy sample.

- **Cause:** A template omits the inputs from later templates, so none kept its `CONDITION`. The worker took a graph without a conditional stage for one of release 0.1.0,
  planned no stages for a partitioned lookup, and indexed that shorter list.
- **Fix:** A graph with a scatter always has conditional stages. Each task also compares the number of stages, and its own stage's structure, with the leader's. A difference fails it without blaming the sample.
- **Wrong guess:** The first check compared the operators' names. Those have call sites, which for `pipeline::range` are in the engine and differ on a worker; `TokensIT` showed it.
- **Tests:** `BranchStagesTest.workerPlansALookupWhoseConditionNoTemplateShows` and `workerRunsNoOtherStageThanTheLeaderHasLeased`.
