# `--resume` reuses nothing after a `scatter`

Found by an independent tester (a model) as a new user. Fixed.

- **Symptom:** A job fails after its cohort stage. `--resume` is refused, or runs that stage again, although `--cache` has all branches.
- **Cause:** The reused stages were fixed before the first task: workers move their retained files then, and one check confirms the dependencies. Whether the branches give the same records is known only once they have ended.
- **Fix:** That procedure now runs in rounds: one at the start, and one after each scatter for the stages that derive from it. A gathering stage's layout has a digest of the gathered partitions, which the round compares.
  Each round has its own `dependency_changes` record, so a file that a branch writes is compared after it, and a new leader repeats the decisions.
- **Options:** Reusing the cohort at the start if the cache has all branches is wrong when a later check rejects an entry, because an adopted stage cannot be withdrawn. It would also need a cache.
- **Cost:** The job leases nothing until the workers have reported their files, for at most 10 s per round. An undecided stage demands its inputs, so an earlier stage that only it reads can be restored needlessly.
  Without a cache, a branch whose gathered stage is split into runs can give other partitions, and the cohort then runs again.
- **Result (measured):** The tester's resumed job computes for 0.1 s and reuses 10.7 s.
- **Also:** Three losses of one machine ended a check of dependencies as if `define` crashed, and discarded all hits. They no longer do while a worker that was asked earlier is alive.
  That an unhealthy worker confirms a dependency is no defect: health describes its speed and links, not its files.
- **Tests:** `ResumedCohortTest`, `CacheFreshnessIT.resumedJobReusesAStageAfterUnchangedBranches`, `ResumeTest.awaitsAWorkerThatOutlivesTheLossesOfAnotherMachine`
