# Full disks stalled or failed jobs whose stages fit one after the other

Found by an independent tester (a model) of recovery; the two rows with an absent worker were known issues.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A resumed job stalled after one revocation. | Only a task's conclusive failure evicted later stages. A failed restore is none. | A stall on full disks evicts them too, after a timeout. | `RebuildSpaceTest.evictsALaterStageForARestore` |
| A rebuild waited without end for an absent worker. | No failure is conclusive then. | The same, after 8 minutes, if the rebuild alone fits on the registered disks. | `evictsALaterInputOfAJoinDespiteAnAbsentWorker` |
| Jobs with several joins failed without a fault. | All branches ran at once, and only a rebuild could evict a stage. | As the last resort, the stages run one at a time, by index. | `runsTheStagesInPlanOrderBeforeFullDisksFailTheJob` |
| A job whose stages are too large only together never ended while a worker was absent. | The estimate covered one stage and its inputs. | It includes the earlier stages that the stage's descendants read. An estimate equal to the disks' size counts as too large. | `FailureRuleTest.failsJobWhoseStagesTogetherExceedTheDisksDespiteAnAbsentWorker` |
| A new leader forgot the order, and restarted the 8 minutes. | Neither was replicated. | The accounting record has both. | `keepsThePlanOrderUnderANewLeader`, `failsOversizedJobUnderFrequentLeaderChanges` |
| Freed disks stayed unused for 30 s and more. | A full budget quarantined its worker. | It no longer does. | `quarantinesNoWorkerForAFullDiskBudget` |
| The state alternated between `stalled` and `running` within a second. | Any new lease ended a stall, and one failing worker began one whenever the others were idle. | A stall ends only with a result, a transfer or an attempt of 5 s, and begins at least 2 s after a result. | `StallReportTest.staysStalledAfterFailuresUntilAResultOrALongAttempt` |

**The tester's five graphs** on four disks of 10 MiB (41.9 MB) need 41 to 52 MB at once even in the order of their indexes, as computed from their reports. So they are too large, but smaller ones failed too.
On those four real workers, five joins of levels of 7 MB failed before the fix with both `lineage` and `adaptive`, and completed after it with equal outputs.
The resumed job's stall did not recur on real workers, before or after the fix. Only the test shows it.

**Cost:** evicted stages are computed again, and the job keeps running one stage at a time. An oversized job with branches fails after two waits instead of one.
The order by index is never chosen while a worker is absent, because it can need more space than the order that fits on the complete fleet.
