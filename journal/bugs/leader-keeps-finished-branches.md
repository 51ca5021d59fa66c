# The leader keeps every task of finished branches

- **Found by:** Independent testers (models) of limits and of the full size.
- **Symptom:** An eighth of a night exhausted an eighth of the heap. A late failover took 20 s, and adopting a night's hits cost an overloaded leader its term.
- **Cause:** A `Partition` and a `Task` lived until the job's end, a takeover created all of them again, and all hits got theirs in one event.
- **Fix:** The stages of ended branches are unloaded, and hits are loaded gradually. [leader-memory.md](../leader-memory.md) has the options and the measurements.
- **Cost:** Beyond 100,000 partitions, the loss of an unsaved gathered partition repeats more of its branch, and a job that has had a rebuild saves gathered stages under any policy.
- **Tests:** `UnloadedBranchesTest`, `CachedBranchesTest.loadsNoStandInWhenItAdoptsTheHits`, `RandomScheduleTest.keepsPromisesWhileUnloadingBranches`.
