# The allocation of dedicated JVMs ignored sizes and priorities

Found by an independent tester (a model) of workers. A dedicated job with a four-core command got a one-core worker and never ran. So did one with
`--min-workers 4` while one of four workers lacked the store. One with priority -10 killed attempts with priority 10, and took their workers.

- **Cause:** `JvmAllocator` counted workers by a rule of its own, and treated all workers and jobs as equal.
- **Fix:** it exchanges a worker for one that `Fleet.mayRunStage` accepts, counts workers as the stall check does, and serves priorities in order.
  Between priorities a worker finishes its attempts before it restarts. A peak of demand expires after 30 s, so one long task does not keep the fleet.
- **Cost:** an urgent dedicated job waits for running attempts, as it does in a shared JVM.
- **Tests:** four in `DedicatedJvmTest`, from `takesOnlyWorkersThatAHigherPriorityHasNotNeededForAWhile` on.
