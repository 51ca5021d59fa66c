# Dependencies were confirmed too early, or by the wrong worker

Found by an independent tester (a model) of reuse; the two slow checks by one of full-size runs. Fixed.

- **Symptom:** A cached job completed with a stale result if an earlier scatter had rewritten a file that a later branch reads, if `define` had extracted an edited script, or if only a worker too small for the command still had the old tool. An unchanged night read its dependency records one at a time, and all of them on each worker.
- **Cause:** One check, before the job's first task, on any worker, concurrently with `define`. Each cached record was a summary of its own, and only the records of one summary were read concurrently.
- **Fix:** Each scatter has its own `dependency_changes` record, which is requested once its shared stages have completed. An entry notes the stage of each record, and only a worker that could hold that stage is asked. The worker loads the job first. A reply lists what it confirms, so silence proves nothing. A worker reads 32 records at a time and compares each distinct dependency once. A reply gives the environment of each record that it rejects, so that later workers skip those of other machines.
- **`--resume`** keeps one check before all tasks, with the same choice of workers and after `define`. Every ancestor of a reused stage is reused too, so no stage that precedes it can rewrite a file.
- **Options:** A check per branch would need a replicated record per hit, and the branches of a scatter have no order among them. Adding an earlier scatter's inputs to the key would miss files that `define` or a changed program writes.
- **Also fixed:** A hit did not notice that a file which its command had written was now deleted, or had another job's content, which a later stage then read. What a command leaves outside its working directory is now a dependency, so such a stage runs again on a worker that lacks it. Logs, locks, hidden paths and files directly in a temporary directory are excepted, since tools leave those on every new worker.
- **Cost:** A check waits for `define`, and a later scatter hashes its files again. Misses no longer wait for the check. Without a suitable worker, the job stalls for up to 30 minutes, and then reruns the stage; a resumed job on only small workers therefore no longer reuses a large command.
- **Measured** on a loaded machine: 800 records at 20 ms of latency take 2.1 s instead of 44 s. Eight workers with a machine-specific variable make 45 reads instead of 121.
- **Tests:** `CacheFreshnessIT`, `CachedBranchesTest.checksDependenciesAfterTheSharedStagesAndOnlyOnce`, `asksOnlyAWorkerThatCouldRun*` there and in `ResumeTest`, `DependencyComparisonTest`, `CommandObserverTest.noticesAChangeOfAFileThatIsNotRead`
