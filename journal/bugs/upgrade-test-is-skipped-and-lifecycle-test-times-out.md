# CI skipped the upgrade test, and two tests failed under load

Found by a review (a model) of CI runs.

| Symptom | Cause | Fix | Evidence |
| --- | --- | --- | --- |
| `JobLifecycleTest` failed once at a load average of 145. | `startsJobsThatTogetherExceedTheMessageLimit` sends 80 MiB to a scripted worker, whose one thread also sends its heartbeats. After 3 s of silence the leader closed the connection, and a scripted worker does not reconnect. | That test, which injects no fault, sets a worker timeout of 60 s. Its assertions are unchanged. | On one core beside eight busy loops, it failed before the change and passed after it. The first failure's log was not kept, so it may have had another cause. |
| `UpgradeIT` never ran in CI. | It needs an earlier release's programs. | `bin/test` builds 0.3.0 from the clone's history. | The step `build_earlier_release` |
| `ZoneTrafficIT` saw no traffic between zones at a load average of 230. | The job took 2 s on two warm workers, so the cold worker of the other zone probably read nothing. | The test holds two stages until every slot runs them. Its assertions are unchanged. | The coordinator's log; not repeated |
