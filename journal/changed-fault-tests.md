# Review of changed fault tests

A second reader (a model), who wrote none of these changes, compared each test with release 0.3.0 (059e595).

| Test | Change | Verdict |
| --- | --- | --- |
| `DiskFaultTest` | `abortsOnlyTheJobWithTheMostTemporaryBytes` was replaced, because the oldest attempt that fits now continues. | As strict. Two tests cover the new order and the old protection of a small job from an oversized one. Each failure's required bytes are checked too. |
| `FailureRuleTest.stallsWhileTheStoreRefusesEveryWorker` | New since 0.3.0. Its scripted failure later got `is_external`. | Weaker, because no test showed that a worker sets that flag. `TaskFailuresTest` now does. |
| Users of `startClusterWithOneWorker` | The cluster starts with one worker, instead of losing one of two. | Their assertions are unchanged, but they no longer showed that a crashing job fails after an unreplaced loss. That takes 8 minutes now, so `FailureHandlingTest.failsJobThatCrashesTheOnlySurvivorOnceNoReplacementIsExpected` shows it on a simulated clock. |
| `Ec2DriverIT` | An order above the limit is refused instead of reduced. | As strict. It tests both sides of the limit, still with unlisted instances. |
| `SideOutputTest.addsNothingToTheResultsOfOtherJobs` | Its TSV output with a text column was replaced, because such a sink now describes its columns. | Weaker. That job is restored, and its side outputs may hold only that description. |
| `StageIdentityTest` | An unreadable value makes a stage unknown instead of opaque, and another generator replaces `SplittableRandom`. | Stricter: an unknown stage is in doubt even with unchanged arguments. `StageEditTest` covers `SplittableRandom`, which now has a digest. |
