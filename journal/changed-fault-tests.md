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

## Later changes

Another second reader (a model), who wrote none of these changes, compared each test with its version before the commit.

| Commit | Test | Change | Verdict |
| --- | --- | --- | --- |
| a9f77e7a | `stallsOnFullFileSystemAndMovesTheWork` | Moved to `FullFileSystemIT`. Another file fills the file system after the worker's start. | As strict. At most 1 MiB is free as before, and the job and the three checks are the same. |
| a9f77e7a | `HangingTaskIT`, `MappedTableTest` | One more job, and one more test. | Stricter. |
| 9f9969da | `FailureRuleTest`, `StallReportTest`, `TaskDivisionTest` | Only additions. | Stricter. |
| a2da2490 | The restore tests of `StallReportTest` and `TransferTest` | The flag `is_object_unreadable` became `ObjectFault`. | Weaker as a pair. The scheduler's test of a rebuild within 60 s uses `OBJECT_FAULT_REFUSED`, and no test showed that a worker reports it. `TransferTest.classifiesAFailedRestoreByItsHttpStatus` now does, and covers throttling too. By design, the file I/O error of the worker's test now causes a rebuild only after 10 minutes. |
| e1bbbeff | `ClusterLifecycleIT.temporaryClusterEndsWithItsLauncher` | A third case sends SIGKILL after the first part. | Stricter. The other two cases keep their wait condition and assertions. |
| 76e4ada5 | `ScriptedWorker`, `CommitVerificationTest`, `ObjectStoreContract` | Real digests, an extracted condition, and one more constructor argument. | As strict. No assertion changed. |
| 42ded76c | `ExportContract.leavesALaterExportUnchangedAfterAPause` | Four copies start before the pause, and the later export has fewer files. | Stricter. It keeps both assertions, and also forbids a leftover file. |
| 42ded76c | `keepsAclOfAnEmptyOutputDirectory`, the mutant `exports` | An extracted helper, and a pattern that follows the source. | As strict. The mutant still writes `_SUCCESS` before the copies. |

A third reader (a model) compared these with 059e595, at f99ff7c1, without running them.

| Test | Verdict |
| --- | --- |
| `StandbyTest`, `PriorityTest`, `StoreHandoverTest` (now `LeaderHandoverTest`), `FormatVersionTest`, `CodeDigesterTest`, `PieceCodecTest` | As strict. Helpers were extracted or renamed, with the same values. |
| `PublishedFilesTest.readsValidFastq` | Stricter. Three wrapped files must give their records instead of a refusal. |
| `PipeTest.rejectsStatusZeroAfterSignalToAllProcesses` | As strict in its replacement, `CommandIsolationTest.reportsASignalToAllProcessesAsFaultOfWorker`. |
| `ResumeIT` | Stricter about stale reuse. One assertion is inverted, as docs/guide/resume.md describes. |
| `stallsOnFullFileSystemAndMovesTheWork` | Justified, but it no longer covers an empty file system that is too small, followed by a larger worker. Such a job now fails. |
| `StoreOutageTest.publishesAfterStoreOutageAndRestart` | Justified. The outage starts after the decision, which now reads the parts. A new case has the old timing, without the restart and the cancellation. |

The independent testers (models) of later fixes read those fixes' changes of tests, without running them. These are all that were not as strict or stricter:

| Commit | Test | Verdict |
| --- | --- | --- |
| 93a8391a | The identity tests of `PieceCodecTest` | Wider, but weaker: they compared only divided with undivided output. a8449c62 added `CutVersionTest`, which asserts values. |
| d6b2fd19 | `ResumeIT.functionThatReadsTheClockFailsTheSample` | Weaker: it did not check the refused resumption or the suggested `--rerun`. Both are restored. |
| 38d4afb7 | The replacement of `stageWithAPartlyUnreadableConstantIsComparable` | Weaker: it tests a library's class instead of the job's own record, and missed a stale result. |
| 12283ce5 | `endOfTenureDoesNotInterruptAPublication`, two proxies of `ObjectStoreContract`, `reportsAPossiblePublicationOnlyOnceTheManifestWasSent` | Weaker: no publication is asserted, the proxies bypass S3's own method, and no case fails after an applied PUT. dfb077dc tightened them. |
| 12283ce5 | The mutant `commit_protocol`, and the checker's `decode_retained_stages` | The mutant is easier to detect. The earlier one removed one wait for the decision log, which breaks no promise since `PublicationAttempts` waits too. The check accepts more retained stages, with a negative control. |
| 96dc6d06 | `SortTest.shufflesRecordsThatExceedEveryBuffer` | Weaker: it tested equal output after a division only at 1,048,000 bytes. The original test is restored since [the fix](bugs/one-large-record-disables-division.md). |
| 2bcfd6c8 | `repeatedJobPublishesAgainIfItsOutputIsDeleted` | The same assertions, but it no longer deletes the output before a worker connects. `repeatedJobPublishesAgainIfItsOutputIsDeletedBeforeAWorkerConnects` now does. |
| 347aa4f8 | `StageEditTest` | Weaker on reuse, as the revert intends. It still excludes stale reuse. |
| 37846216 | `StoreCopyIT.newLeaderRestoresTheCopies` | Stricter assertions, but it no longer kills the leader before the copies' record commits. `newLeaderCompletesTheJobAndDeletesCopiesThatMayBeUnrecorded` now has that timing. |

A reader (a model) who did not write them compared these with 059e595, at a9a71268:

| Test | Verdict |
| --- | --- |
| `checks/checkpoints.py` | Stricter. A corruption excuses only its own object and lineage, from its time on, instead of the whole stage or job. A reused stage may run one sample. |
| `checks/timeline.py` | Stricter about unlogged writes: the store must have stopped before the record. Its clock tolerances apply only with the new fault `clock_step`. |
| `S3MockFixture` | As strict. The same configuration is now a field. |

The independent testers (models) of the following fixes read their changes of tests. These are all that were not as strict or stricter:

| Commit | Test | Verdict |
| --- | --- | --- |
| 8fc4b25b | `ProgramDigesterTest.coversALargeIndexWithoutReadingIt` | Weaker: it required reuse, and now requires none. That is a known issue. |
| 8fc4b25b | The `omitsASecret` tests, `findsProgramsOnThePath` | Weaker: a fragment of a secret would pass, and the second was vacuous. c4597843 changed both in response. |
| 5ee0d658, d806c2ac | `copiesASharedArrayAtMostOnce`, `finishesDespiteABackgroundProcessThatLogsForever` | Replaced by weaker tests, although both bugs remained. 20fa4b08 restored them as expected failures. |
| 5ee0d658 | `CutVersionTest` | As strict on output, but an unfinished job of an earlier release must now refuse a division. |
| a205d10a | `DamagedOutputTest` | Stricter, but it runs only on `LocalRunner`. |
| e89dfc5c | `RefusedPublicationTest.logsAnAttemptAndItsDenialWithoutAClientRequest` | Weaker by design: a recovered job is cancelled only once its manifest can be read. |
| 6c1a5726 | The checker's `check_exports` | Weaker: it ignores staged markers even after an export has completed. |
| 6c1a5726 | `ExportContract`'s test of a late write | The same assertions, but `withdrawMarkers` no longer deletes anything in it. |
| 40aa8509 | `releasesTheJarOfTheOnlyJobAtItsEnd` | By its author's account, replaced by a weaker test: the release follows two idle generations. |
| 8c109279 | `ExternalReadsTest.cachedReadCountsOnlyForStagesThatCanRead` | Weaker on reuse: a stage that uses a library may now inherit other tasks' reads. |
| a2005d87 | `StoreFaultTest.waitsForASlowUploadWhileTheStoreResponds` | Weaker by design: the first attempt may be abandoned. |
| 7f7ac140 | `FleetOrdersTest.releasesPoolThatIsNoLongerOfferedUnlessTheDriverIsSilent` | Narrower by design. A new test covers a partial replacement. |

A reader (a model) who wrote none of them compared every remaining file that has lost a line with 059e595, at a1ace906:

| Test | Verdict |
| --- | --- |
| `S3ReplyTest.repeatsCopyUntilItsResultArrives` | Weaker: it moved to the copy of parts, although an export's markers still use CopyObject. `repeatsSingleRequestCopyUntilItsResultArrives` restores the four replies. |
| The two `waitsForReplacements` tests of `FailureHandlingTest` | Weaker on time, by design: the job must fail after 8 minutes instead of 15 s. That is a known issue. |
| `FailureHandlingTest.failsJobThatNoWorkerCanRun` | Stricter in `FailureRuleTest`: the same 60 s, also with 1 and 100 workers. A separate test has the disk budget. |
| `checks/reports.py`, and `checks/times.py`, which has its checks of times | Stricter. Shortages include silent workers, an exit is excused only after its fault, and no file list may remain. No bound on a time is wider, and lists and billed times must not decrease either. |
| `checks/commits.py`, `checks/jobs.py`, `checks/resumptions.py` | Stricter. Each exemption has another condition, and the check of failovers covers more faults. |
| `clients.py`, `api_client.py`, `NamedFilesIT`, `AssembledFilesContract` | Stricter. File lists count as leftovers, and more fields are recorded. |
| `configuration.py`, `faults.py`, `extended_faults.py`, `local_run.py`, `nodes.py`, the checker's jobs and `number-lines` | As strict. Earlier seeds keep their faults. Triggers and the task log use writes only, and the resumable jobs have one more command. |
| `test_checks.py`, `test_retention_checks.py` | Stricter. They follow the narrower exemptions. |
| `mutants.py` | Apart from `commit_protocol` above, each pattern follows the source to the same defect. `cancellations`, `cleanup`, `submissions`, `accounting`, `stalls` and `output_visibility` were run, and each was detected with seed 1. |
| `InvariantChecker`, `SimulatedPartition`, `TaskRunner`, `WorkerShards` | Stricter. Fewer failures are excused, more defective jobs must fail, and a full disk is reported as a real worker reports it. |
| `StoreCopySimulationTest` | Stricter. A new leader must restore the copies that it used to recompute. |
| `CsvSplitsTest` | Stricter. The value that was refused must now equal FastCSV's, at the same sizes. |
| `StoreOutageTest`, `FailureModesIT` | The verdicts above stand. Neither old case can return: a commit is no longer decided during an outage, and a worker's budget is at most its free space. |
| `TransferTest.savesNoCheckpointInAnUnmountedOrForeignStore`, `JvmStateJob`, `JobTemplateIT` | Stricter. They add a foreign store, a restored field and a text. |
| `JobLifecycleTest`, `ZoneTrafficIT`, `MinioIT` | The same assertions, with [other timing](bugs/upgrade-test-is-skipped-and-lifecycle-test-times-out.md) or cleanup. |
| `InputLimitsTest` | As strict. It asserts the new limits, in more cases. |
| `ScriptedCluster`, `ClockSkewTest`, `TaskDivisionTest`, `DedicatedJvmTest`, `MappedTableTest`, `FrozenReleaseIT`, and the other fixtures | As strict. Helpers were extracted, and new options keep the old defaults. |

## Regression tests that had not been seen failing

Each fails with the named part of its fix undone.

| Fix | Undone | Failing test |
| --- | --- | --- |
| f936047a | The retry after a denial; the kept digest | `InputHasherTest`, for each |
| 3228cf29 | The comparison in SAM; that in VCF | `ExactRecordsTest.ignoresLeadingZerosOfALengthInMergedHeaders`, for each |
| 5e05b515 | The ticks | `RaftShutdownTest.continuesWaitingAfterAPauseOfTheProcess` |
| 5e2b35ea | The comparison of releases | `ResumeTest.advisesARerunOnlyForAJobOfThisRelease` |
| 8fc4b25b | The record of an XML reference; the hash of an absent path | `ExternalReadsTest.xmlDocumentPreventsReuseOnlyWithAnExternalEntity`; `omitsTheNameOfAnAbsentFile` |
| 8fc4b25b | The content of large files; the hash of a path; the single `ldd` | In `ProgramDigesterTest`: `coversTheTargetOfASymlinkToALargeIndex`; `omitsASecretInAnySyntax`; `listsTheLibrariesOfManySideBinariesOnce` |
| 8fc4b25b | The search for hashed names; the names in a named file | 26 and 55 cases of `ProgramDigesterTest` and `ScriptCorpusTest` |
| 8311fa9f | The tolerance of a refused `chmod` | `DataDirectoryModeTest`, which is new |
| 56b77da8 | The list for `--arg` | `SubmissionOptionsTest`, which is new. Its first version passed without the fix: it had no quoted word after two escaped quotes. |
| c121d582 | The parallel check of `put` | `ParallelUploadTest`, which is new |
| e6e58ec3 | The commit's object id | `test_decodes_the_object_id_of_inline_content`, which is new |

## Expected failures that could pass by chance

An expected failure that passes fails the build. These were found by reading, and none was seen passing.

| Test | How it could pass | Change |
| --- | --- | --- |
| `FullFileSystemIT.stallsWhileALargeValidCommandLacksAQuarterOfTheBudget` | Any stall satisfied it, such as that of a worker that is silent under load. | The stall must name the full disk. |
| `InterruptedPublicationIT.completesNoJobWhosePartsWereDeletedBeforeThePut` | The leader repeats its held PUT between the deletion and its death. | Every such PUT is held. |

These changes of tests accompany the fixes of exports and multipart uploads. The verdicts are their author's:

| Test | Change |
| --- | --- |
| `StalledUploadTest.repeatsAMultipartCompletionWithoutExtendingItsTimeout` | The held reply is never released, and the upload must end. It allows four probes instead of none, as the test of a PUT does, because any request can stall under load. |
| `ExportContract.leavesNoMarkerIfKilledAfterAnOverlappingDeletion` | The deletion uses a real listing, from just after the first copy, instead of one that omits staged objects by name. It covers both markers, and both cases fail without the fix. |
| `ExportContract.withdrawsItsMarkersFromAReusedDestination` | Two more cases write the marker after the deletion of its source, so `withdrawMarkers` must delete it. |
| The checker's `check_exports` | A completed export may have only a staged marker that was written after `_SUCCESS`, as by a former leader. |

The independent testers (models) of the last fixes read their changes of tests. These are all that were not as strict or stricter:

| Commit | Test | Verdict |
| --- | --- | --- |
| 730a6bcd | `FullFileSystemIT.failsOversizedCommandWhileMostOfTheBudgetIsFree` | Weaker. It passed, and is now expected to fail, without its `dd` case and its assertion on the message. Its replacement occupies 1/64 of the disk instead of a quarter. The change was kept, because the earlier rule failed valid jobs. |
| 4a73ef94 | `ExportContract.leavesNoMarkerIfKilledAfterAnOverlappingDeletion` | No longer expected to fail, but with an easier scenario. `leavesNoMarkerAfterADeletionThatEndsAfterTheExport` has the remaining one. |
| e9f3b6f9 | `repeatsAMultipartCompletionWithoutExtendingItsTimeout` | No longer expected to fail, but it permits four extensions instead of none. |
| a30e89fb | `ProgramDigesterTest` | The same assertions in a fixed environment. The class no longer uses the inherited one. |
| c88b3bdb | `OutputMarkerTest` | The same rows, with the intended new expectations. Weaker in that they are skipped, not failed, if `PosixAcls.writeAcl` returns false. |
| a9c14204 | `releasesTheWorkersOfAJobWhoseEndIsDelayed` | It lost its cases of a delayed commit, which is an expected failure and a known issue again. |

## Release 0.5.0

An independent reviewer (a model), who wrote none of these changes, compared the tests at 1c1e25bf with 4e8accc0, without running them. The deleted tests of the scanner were compared by name, not case by case.

| Test | Verdict |
| --- | --- |
| The checker's `no_rollback` (fa8896a2) | Weaker than its reason requires. It excludes other jobs and earlier tasks, with negative controls. But the fault names only the job, so damage to one output excuses every stage from then on, including those that feed only intact outputs. A needless rollback there would pass. The fault should name the damaged sinks. |
| `ProgramDigesterTest`, `ScriptCorpusTest`, `ProgramVersionsTest` | Deleted with the scanner, as intended, but weaker in three respects. `CommandObserverTest` checks a variable's value and the worker's credential, but not another secret in an absent path. It changes a huge file only by appending, so a missed edit of equal size would pass. No successor of `twoVersionsOfAFileProveNothingInAnyLaterSum` was found. |
| `FrozenReleaseIT` | The restart of old jobs is intended, but the test is weaker. It no longer finishes jobs from Raft storage, and `FrozenMathIT` finishes only a restarted one. A defect in continuing from checkpoints after an ordinary upgrade could pass, because that case now uses an edited decision log. |
| `FrozenRetentionIT.opensRetainedDataTaskLogsAndRuns` | Weaker: 0.4.0 replaced 0.3.0 instead of joining it. A failure to open the task logs of 0.3.0 would pass. |
| `LocalInputsTest.pinsTheContentOfALargeInput` | This expected failure became a test of the behavior. It is skipped on tmpfs, where the documented limit remains without a test. |
| `InterruptedListingTest` | Stricter overall: an outage or rename at every call, and a real unmount where a namespace is available. It accepts a complete result instead of a refusal, as intended. It also accepts no match during any outage, but never a partial one. |
| `OutputMarkerTest.keepsTheOutputGroupWithoutAnAcl` | Stricter. It is no longer expected to fail, and asserts the same group on the published file. |
| `CommandObserverTest` (2af473d1) | Changed as intended: appending now prevents reuse. Six cases are new, and `chmod` keeps "after modifying it" covered. |
| `ChildProcessTest` (ea73967e) | As strict on the reported signal, with SIGTERM for SIGINT. No case shows that a command inherits an ignored SIGINT. |
| `ResumeIT`, the checker's `resumption` | Changed as intended: a changed dependency or jar causes a rerun. Stale reuse still fails, and fewer refusals are excused. The test that a job without retention digests no file has no successor, so that cost could return. |
| `ResumeRecoveryIT` | Changed as intended. It spares the dependency records. `ResumeIT` covers their deletion, but not their corruption. |
| `FormatVersionTest`, `LegacyProgramDigesterTest`, the legacy cases of `ExactRecordsTest` and `JvmWideCallsTest` | Deleted with the legacy rules, as intended. `PlanVersionTest` keeps the CSV case. |
| `SplitPlannerTest`, and the size limits in `SubmissionTest`, `PinnedInputsTest`, `CommandsIT` and `ConsistentDefinitionIT` | As strict, with the new splits and limits. |
| `CommandIsolationTest`, `PipeByKeyTest`, `ExternalReadsTest`, `HeavyToolIT`, `SideFileCacheTest`, `WaitRequestTest`, `FleetOrdersTest`, `ExportContract`, `ArchitectureTest` | As strict or stricter. They follow the new implementation, and several are no longer expected to fail. |

Later, `BranchesIT.reusesUnchangedBranchesOfCache` failed once under load: a job with only hits had `recomputed_seconds` of 0.002 instead of 0. That figure includes
duplicate attempts of the shared and cohort stages, which depend on timing. The job's log showed no damaged object and no rebuild, so a duplicate is the probable cause.
The test now requires that no partition and no task of a branch is rebuilt. It no longer notices a failed or duplicate attempt.

These have been repaired since:

| Test | Repair |
| --- | --- |
| `FrozenReleaseIT` | The jobs of 0.4.0 finish from Raft storage and their checkpoints, with the earlier assertions. Those of older releases restart, so they finish only from the decision log, in which the test can pin the extracted input. |
| `FrozenRetentionIT` | It opens the data of 0.3.0 and of 0.4.0. |
| The scanner's cases | `CommandObserverTest` edits a huge file in place, also with a restored time. `DependencyStoreTest` has two versions of a file in one stage, and a damaged record. [Absent paths](command-tracing.md) are stored as text by design. |
| The checker's `no_rollback` | The fault `output_damage` names the damaged outputs, and excuses only the stages that feed them. |
| `BranchesIT.reusesUnchangedBranchesOfCache` | It requires no attempt in a cached branch, and bounds the recomputed time by the other attempts. |

The checker's seeds with caches have two exemptions. An unfinished upload under `caches/` does not fail `cleanup`, because the collector aborts it minutes later. `StoredCacheTest` covers the selection of those uploads, but no test covers the collector's call.
In jobs with branches, `check_checkpoint_retention` requires the release record before a deletion, but not that later checkpoints cover the stage: the plan lacks the edges of branches.

## The later changes of 0.5.0

An independent reviewer (a model), who wrote none of these changes, compared the tests and the checker at c4d7de55 with a134e84c, without running them. It also read the repairs.

| Test | Verdict |
| --- | --- |
| `GridShuffleIT` | Slightly weaker. Parity is on the heap, so the setup waits until the shards have not grown for 300 ms, instead of until no parity file exists. Since f91298a4 every relay must have a shard. But shards of a stalled sender can still arrive after the corruption, and stay intact. |
| `DiskFaultTest.installsDamagedJarAgain`, `TaskTest.releasesTheLeaseOfAJobWhoseJarIsUnreadable` | Weaker without any edit: they bypassed the shared copy of the jar. Repaired in be3dc915. |
| `WorkerHealthTest.givesAWorkerWithoutTheStoreOnlyOtherWork` | It permitted a lease before any peer had the jar. Repaired in be3dc915. |
| `ForwardingEnvironment` | Divided attempts ran only specialized operators. Repaired in 1abbd1e3: a task has both kinds. |
| `CostModelTest` | Replaced with its class. Its successors lacked a copy backlog and a protected input, and now have both. They assert fewer exact values: no burst delay, and no repair time behind a backlog. |
| `LayoutChoiceTest` | Its two costs were 100 times apart instead of 10. Repaired: 3 times, with 96 workers instead of 48. |
| `BlockEncoderTest.followsChangesOfTheRecords` | Its assertion on the size was dropped, and is restored. It permits 1,300 blocks to adapt instead of at most 70, because probes are rarer by design. |
| `TpchTest`, `TpcdsTest` | As strict in `BenchmarkQueriesTest`, since 1e2e1a5d restored the scale of TPC-H. |
| `FrozenReleaseIT`, `FrozenRetentionIT`, `CommandObserverTest`, `BranchesIT`, the checker's `no_rollback` | Stricter, as the previous section says. In `BranchesIT`, a damaged entry now runs again in the same job, as intended. |
| `FailureModesIT` | As strict. It already omitted every jar, and now omits a directory with only one jar. |
| `RandomScheduleTest`, `RandomlyDividedJob`, the checker's `shuffle_groups` | The same assertions on changed workloads: offsets replace ordinals in about half of the eligible stages, extracts are divided again, and the job has two more stages. No seed was removed. |
| The checker's other exemptions | `failover` omits the jobs with failing branches, `internal_errors` accepts corruption after `cache_damage`, and the check of checkpoint reads omits dependency records. Only the last applies to earlier seeds. |
| `InvariantChecker` | As strict for jobs without branches. With branches, it takes a task's inputs from the scheduler's own message. |
| `RepeatedFleetLossTest`, `JobLeakIT`, `DecodeTest`, `ExportContract` | Stricter. One is no longer expected to fail, and the others have new cases or assertions. |
| `GridTest`, `ShardSendingTest`, `StalledUploadTest`, `JarCacheTest` | As strict. Two cases of `GridTest` have longer tasks, so that the policy chooses parity. `SideFileCacheTest` has the deleted case of the jar cache. |

## The changes after dd175781

An independent reviewer (a model), who wrote none of these changes, compared the tests and the checker at 35a798fa with dd175781.

| Test | Verdict |
| --- | --- |
| `EnvironmentIT` | It compares three BAM files instead of one, and has a cached job. But the job under faults also got the cache, whose entries can replace rebuilds. Repaired: that job has no cache. |
| The checker's `RUN_TIMEOUT_SECONDS` | Weaker: it rose from 420 to 720 s for every seed, to wait for the collection of caches. Repaired: only seeds with branches get the longer time. |
| The checker's `cleanup`, `failover`, `no_rollback` and `check_checkpoint_retention` | Stricter. They no longer omit uploads to caches, jobs with failing branches, or the edges of branches. An exclusion or a cache hit covers a stage only in jobs with branches. |
| `RandomSchedule`, `RandomScheduleTest` | Stricter. Earlier seeds draw the same numbers and policies, and new seeds have the policy `none`. |
| `LayoutChoiceTest` | The same assertions on another workload: its fleet has a burst in its history, because the prior of bursts is lower by design. It has no case for a fleet without any history. |
| `TaskRunner` | As strict. Simulated attempts report their waits for a CPU, as real ones do. |
| `NightlyPipelineIT` | Stricter, with a striped run under revocations. Its runs without a trace now have the policy `none`, like those of every other test of `run`. No system test kills a worker under that policy. |
| `AttemptDividerTest` | As strict. Its clock is now set by the test, and one case is new. |
| `BranchesIT`, `CommandIsolationTest`, `GridTest`, `GridBalanceTest`, `RebuildCascadeTest`, `RevocationEstimatorTest`, `ProtectionPolicyTest`, `StaticStateTest`, `StageEditTest` | Stricter: only new cases. |
| `SubmissionTest`, `CommandsIT` | As strict. A request without a graph is now planned, so one sends an empty graph, and the other expects another error of the leader. |
| `TestGroup`, `ScriptedWorker`, `TracerTest`, `EntrySelectionTest` | As strict. They follow new signatures, with the same defaults. |
| `InliningLimitsTest` | Deleted with its class. |

These four had lost lines since 3ec2dd6c, and had no verdict:

| File | Verdict |
| --- | --- |
| `FrozenCluster` | The removed lines moved into `editSubmissions`, which pins the same ETags. It also marks the named jobs as upgraded, so that they continue from their records. That bypasses the upgrade's decision to restart them, as the section on 0.5.0 says of `FrozenReleaseIT`. |
| `TestCluster`, of the system tests and of the worker | As strict. The configuration and the submission were extracted with the same defaults, and the worker's gained `shareJar`. |
| `SequencingPipelineIT` | As strict. `S3Config.withEndpoint` keeps the same timeouts and part size. |
| `GenerateFixtures` | As strict. It asserts nothing, generates the earlier releases' jobs as before, and adds those of 0.4.0. |

The same review read the new product code. Each of these tests failed before its fix:

| Defect | Test |
| --- | --- |
| The leader relayed a result file that was damaged after its commit. | `PlanningTest.relaysNoByteOfACorruptFile` |
| The policy `none` deleted a command's input before the repetition that finds undeclared nondeterminism. | `NondeterministicCommandTest.keepsACheapInputForTheRepetitionUnderThePolicyNone` |

## The changes after 1856df2f

An independent reviewer (a model), who wrote none of these changes, compared the tests and the checker with 1856df2f.

| Test | Verdict |
| --- | --- |
| The checker's seeds from 15500 | Weaker: a failure was removed with the workers' clock steps. [Repaired](bugs/clock-steps-prevent-reuse-in-the-checker.md). |
| The checker's failure-free runs | As strict. They run in parallel, with the same seeds, and a missing kind of job is now found among all kinds of a run. |
| `ObservabilityIT`, `ResumeIT`, `WebPageIT`, `PieceTest`, `PlanningTest`, `TracerTest`, `GatedJob` | As strict. They follow new signatures or share a helper, with the same values. |
| The other changed tests | Stricter: only new cases. |

It also read the previous reviewer's own edits:

| Test | Verdict |
| --- | --- |
| The checker's `RUN_TIMEOUT_SECONDS` | As at dd175781, 420 s, except for seeds with branches, which also wait for the collection of caches. |
| `EnvironmentIT` | Stricter than at dd175781. The job under faults has no cache, the same trace and one more sample, and three BAM files are compared. |
| `TestCluster.recoverWithoutWorkers` | As strict. It has the statements that it replaced in three tests, in their order. |

Three tests failed in CI at a load average of 160. In each case the second reader (a model) did not write the change.

| Test | Change | Verdict |
| --- | --- | --- |
| `BranchesIT.keepsEntriesOfConcurrentJobsAndDeletionsAcrossRecoveries` | Its copy of the cache skips an object that the leader deletes between the listing and the read. | As strict. The copy equals that of a later listing, and must now hold at least four entries. |
| `SchedulerFailureTest` | Its scheduler without reports answers status queries with empty values instead of null. | As strict. It still gives no job report, so the excluded branch must come from the leader's records. |
| `JobTemplateIT` | No worker can load the template's job until the fault log has both revocations. | Every assertion is unchanged, and the job can no longer end on the initial workers. |

`JobTemplateIT` had reported no revocation, and kept no logs. Its job takes 1 to 1.6 s, and the client starts the trace after the submission's reply, usually 0.2 to 0.3 s late.
Eight plain runs counted both revocations. With the client paused for 15 s during the submission, the job ended first and counted none in 2 of 2 runs; the gated job counted both in 2 of 2 (measured).

## Release 0.6.0

In each case a second reader (a model), who did not write the change, compared the test with d591aa92. These are all that were not simply as strict or stricter.

| Test | Change | Verdict |
| --- | --- | --- |
| `CombinedFaultsIT` | Further jobs until the misconfigured worker has failed | Acceptable: the same trace, seed and assertions. |
| `FrozenReleaseIT`, `FrozenRetentionIT`, `FrozenMathIT` | Jobs of 0.4.0 restart, because they have a command. | Slightly weaker: only jobs of 0.5.0 continue unedited from the Raft storage. |
| `UpgradeIT` | Its jar has only its own job. | As strict. It tests no restart. |
| `FailureModesIT.completesJobWhosePartIsMovedAsSoonAsTheManifestExists` | Moves one of several files. Moving the only part now fails the job. | Justified: that state equals the deletion of all parts. Slightly weaker, since it compares with the manifest's digests. A contract test covers ordinary parts. |
| `CommitVerificationTest` | Two tests that required unread parts are replaced. | Justified. Nothing tests that a new leader reads no S3 part, which concerns only speed. |
| `AssembledFilesContract` | Exceeds the manifest's limit in bytes | Justified. It no longer tests the exact boundary. |
| `StalledUploadTest.sendsASlowPartCopyOnce` | Refuses every repetition | As strict: a new fallback had hidden the single refusal. |
| `AutomaticRecoveryTest.neverFencesTheGroupThatHasFencedIt` | Replaced by three tests | Justified: it required the hang. |
| `TaskDefectsTest` | Runs real branches, and really exhausts memory | Stricter, but a command that only prints "memory exhausted" is now excluded. |
| `PipeTest.reportsFailedCommandWhoseStderrCannotBeStored` | Replaced | Acceptable: the file no longer exists. |
| `PlanningIT.plansQueriesInOneProcessAndWritesParquetWithoutRows` | Expects the planner that confirms an invalid query | Acceptable. It no longer shows which one plans the later query. |
| `ArchitectureTest` | `protocol` may use `storage`. | Slightly looser, for the one implementation of durable writes. |
| `FileTablesTest.keepsAmbiguousNumbersAsText` | `0,5` is refused. | As strict: the old values are asserted with `all_varchar`. |
| `HangingTaskIT.failsJobWhoseCommandsHangInEverySlotBeforeTheFirstResult` | Waits for the command with that id, not for any process | It failed once at a load of 150, when process ids wrapped every 50 s. That the id had been reused is inferred, not observed. A leaked command still fails it. |
| `ResourceLimitsIT.evictsTheCopiesThatFillTheDiskOfALargeTask` | Waits until each worker holds 24 MB, not until 48 MB are copied | It timed out once at a load of 140. The result of a duplicated task is a copy that nobody has sent, which would leave 47 MB; that cause is from reading. The job and the assertions are unchanged. |

## Release 0.6.0, the changes for speed

A second reader (a model), who wrote none of the changes, compared each test that lost or changed a line with c0b59a52.

| Test | Change | Verdict |
| --- | --- | --- |
| `WorkerHealthTest.drainsTheWorkerThatBrokenLinksHaveInCommonForLongerEachTime` | A readmission needs a probe, and nobody answered one during the wait. | Weakened, and restored. It passed with a quarantine that never doubles. The workers now answer throughout, and that mutation fails it. |
| `WorkerHealthTest`, two verdicts on links | They may take 3 s instead of 1 s. | Slightly weaker, and justified: a verdict now awaits a probe's timeout. A new test requires that links which pass it cause none. |
| `SourceTailTest` | 180 tasks instead of 120. The queued lease was 10 s younger, and one test waited 2 s longer. | Weakened, and restored: both leases have their former age, and both test methods are as before. The task count stays, since the first wave has one read per slot. |
| `PartSizeTest` | The first report comes after 400 ms instead of 300 ms. | Justified: that is the new minimum age of a split on 400 workers, which `ShortTaskTest` covers. The assertions are unchanged. |
| `RefusedPublicationTest` | Moves the staging directory before it releases the former leader's thread. | As strict. That removes a race in the setup. |
| `CommitVerificationTest` | Recognizes a read by its new method name. | As strict: it still requires exactly two reads. |
| `BlockedStoreTest`, `CommandObserverTest`, `DialectTest`, `WorkerHealthTest.keepsTheOnlyHolderInUseDuringAShortOutageOfAllLinks` | Five tests are no longer expected to fail. | Stricter. `CommandObserverTest` has a new expected failure for the case that remains. |
| `CachedBranchesTest`, `PackedBranchesTest` | 100 further seeds; the refusal must name the full size. | Stricter. |
| `TaskLogWriterTest`, `InventoriesTest`, `VerifiedVersionsTest`, `ObjectStoreContract`, `AssembledFilesContract`, `InvariantCheckerTest`, `SequentialFiles`, `ScriptedCluster` | New arguments, fields or method names | As strict. |
| `BranchDefinitionTest`, `ControlConnectionTest`, `RandomSchedule`, `RandomScheduleTest`, `WorkerFaultsTest` | Setup is extracted for new tests. | As strict: the same seeds, workloads and limits. |
| `TracerTest` | The two setuid scripts run under a tracer without `CAP_SYS_PTRACE`. | As strict: their text and assertions are unchanged. A new test compares the privileges under both tracers, but only as root. |
| `ObjectStoreContract.skipsNoDirectoryForTheNameOfAMarkerOrTemporaryFile`, `PartitionDirectoriesTest` | `type=x~` is refused instead of read, and `type=~` is read. | As strict: the old assertion required the bug, and no directory is skipped silently. |
| `BatchFunctionIT.reusesTheStageUntilAModuleOrAFileOfOneBatchChanges` | Restores a data file's time with its content. | Slightly weaker, and justified: that time is now a dependency. The file's first edit changes both, so it no longer shows that the content is compared. |
| `mutants.py`, `decision_log.py` | Follow a renamed variable and the packed completion record | As strict. |

Second readers (models) also found `FrozenCluster` as strict, since only `editSubmissions` was split, `RegionReadsTest` as strict, and `InterruptedPublicationIT` and `LargeGzipJob` stricter. All four verdicts are from reading.

## Release 0.6.0, the later fixes

Second readers (models), who wrote none of these changes, compared each changed test with cfceca99, by reading. Tests that only lost an expected failure, gained cases or followed a signature are as strict or stricter, and are not listed.

| Test | Change | Verdict |
| --- | --- | --- |
| `InterruptedPublicationIT.completesJobWhoseOutputWasMovedBeforeARefusedListing` | Now `failsJob...`: expects `failed`, its message and no manifest. | A [change of behavior](bugs/successor-completes-job-without-parts.md), not a looser test. Its twin, which was expected to fail, passes. |
| `BackupRestoreTest.publishedJobIsNotCancelledAfterTheRestoreOfItsDeniedCommit` | Waits until the denial is logged before the backup. | As strict. It failed once at a load of 130 with `not_cancellable`, the right answer for a backup without the denial. The race is inferred, not reproduced. |
| `CheckpointDecisionTest.savesAndDeletesCheckpointsOnlyOnceTheyAreInDecisionLog` | Waits for the release record, and not only for the stall. | As strict: the assertion still excludes an early save. It failed once at a load of 190, before its scheduler had received the record. |
| `GroupFailureTest.recoversByItselfWhenMostMembersCannotOpenTheirStorage` | None | It failed once because a member could not start its server again on its port. Another tester's cluster used that range of ports; the collision is inferred. |
| `BranchForecastTest` | Its author widened a tolerance from 12% to 15%. | Weakened needlessly, and restored. |
| `LeaderSessionTest.keepsRunningIfItsClusterIsRestored` | Replaced by `WorkerCrashIT.joinsAClusterThatIsCreatedAgainWithoutItsData`. | Stricter, on real processes. No test restores a backup under running workers. |
| `AbandonedSubmissionTest` | Uses `OpenSubmissions`. | The same assertions, but nothing checks that `CacheCatalog` registers a submission. |
| `PowerLossTest`, `MetadataStateTest`, `RecoveryTest` | An imitated format version has its own checksum. | As strict. |
| `test_difference_that_cannot_be_assigned_fails_the_job` | Replaced, since both programs now give the client's result. | As strict, once a new test covered the failure of a call that is not sent. |
| `postgresql-queries.sql`, `TextTablesTest.failsToWriteAnEmptyTextThatWouldBeReadAsNull` | A required overflow of a series, and a refusal, are replaced by the right values. | As strict for the documented rules. |
| The checks `cache_hits`, `cache_deletions` and `internal_errors` | Narrower exemptions | Stricter. |
| The checks `checkpoint_reads`, `checkpoint_retention` and `checkpoint_reports` | They omit access points and input digests, and have no graph for a job that a worker plans. | As strict for the old seeds. In the random programs, `checkpoint_retention` cannot detect an early release. |
| The mutants `counters` and `commit_protocol` | Replaced, because they no longer broke their promises. | Accepted. The latter is coarser. |
