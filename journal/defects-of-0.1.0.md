# The defects of 0.1.0 and their tests

## Problem

A test that was written with its fix may pass without it. Each test below was therefore run against the jars of commit b666102.

## Method

The compiled tests ran with the old jars on the class path, and system tests with the old distribution. Tests marked † were compiled
again after removing what 0.1.0 lacks: release fields, new parameters and failure kinds, crash records, and assertions on new routes and
fields. A linkage error did not count as a failure. Waits had a timeout of 30 s instead of 60 s. Each test ran once.

## Wrong results and lost data

| Defect | Test | On 0.1.0 |
| --- | --- | --- |
| `pipe` drops a background process's output | `PipeTest.waitsForOutputOfBackgroundProcesses` | No row of two |
| Cleanup deletes the parts of an output that is being moved | `FailureModesIT.keepsCommittedPartsAfterAUserHasMovedTheManifest`, `MinioContractTest.cleanupSparesAnOutputThatIsBeingMoved`† | A committed part is absent |
| `define` gives other values on workers | `ConsistentDefinitionIT.failsJobWithRandomSalt` | The job completes |
| Workers of two releases share a job | `ProtocolVersionTest.sendsReasonInsteadOfInvitationToWorkerWithoutVersion`† | The worker is invited |
| Samples or references differ between files | `InputFilesTest.refusesVcfFilesWithOtherSampleOrder`, `refuses*FilesOfDifferentReferences` | Accepted |
| A cut SAM or VCF line; a contradictory CIGAR | `TextFormatsTest.rejectsIncomplete*`, `rejectsCigarThatContradictsBases`, also in `BamFormatTest` | Accepted |
| TSV values do not round-trip | `PartFileWriterTest.rejectsTsvValueThatWouldNotReadBack` | Written |
| A glob skips subdirectories, `_batch=1/` or an alternative | `InputFilesTest.refusesDirectoryWithSubdirectories`, `readsPartitionDirectoryWithUnderscore`, `DirectoryContractTest.refusesAbsentAlternative` | No error; 1 row of 2; no error |
| A glob skips an output in which another job wrote | `MinioContractTest.findsOutputInWhichAnotherJobHasWritten`† | 3 files of 6 |
| A tar archive is read as text | `InputFilesTest.refusesUnsupportedContainers` | Accepted |
| A store ignores `If-None-Match` | `UnusableStoreTest.refusesStoreThatIgnoresConditionalWrites`† | The coordinator still runs after 180 s |
| An unmounted store receives decisions | `UnusableStoreTest.recoversEveryAcknowledgedJobAfterStoreWasUnmounted`† | The submission is acknowledged |
| Compute time omits running and lost attempts | `ReportedFiguresTest.countsRunningAttemptsAsComputeTime`†, `keepsComputeTimeThatIsLostTogetherWithTheLeader`† | 0 s for 20 s |
| Reported times decrease at a failover | `JobLifecycleTest.reportsNoLowerTimesAfterLosingTheLeaderAndTheWorker`† | Billed time falls from 40 ms to 18 ms |
| Wall time includes clock skew | `ClockSkewTest.continuesWallTimeAfterFailoverAndRestart`† | 602 s and 1.1 s for 2.1 s |
| An unsaved checkpoint is shown as saved | `ReportedFiguresTest.reportsNoCheckpointThatWasReleasedBeforeItWasSaved`† | `released` |
| The bandwidth estimate grows with each job | `ReportedFiguresTest.storesBoundedBandwidthEstimateAfterManyJobs`† | 13,780 times the loaded value |
| The bill ratio is too low | `ForecastTest.reportsBillRatioOfBadTrialWithinTenPercent`† | 1.43 for 1.90 |

## Faults that stop the main job

| Defect | Test | On 0.1.0 |
| --- | --- | --- |
| One broken worker fails the job | `BadWorkerIT.quarantinesWorker*`, `FailureHandlingTest.failsJobAfterTaskFaultsOnThreeWorkers`† | The job fails; three attempts on one worker |
| A credentials endpoint fails briefly | `S3AccessTest.outlastsErrorsOfCredentialsEndpoint` | Access is denied |
| One record crashes every worker | `WorkerCrashIT.failsOnlyTheCrashingJobAndNamesItsTask`, `FailureHandlingTest.failsJobWhoseTaskCrashesThreeWorkers`† | The job does not fail |
| Job code leaks, or loops after a cancellation | `JobLeakIT.removesThreadLocalsThreadsAndProcessesWithoutARestart`, `replacesIdleJvmAfterACancelledEndlessLoop` | `OutOfMemoryError`; the JVM stays |
| Latin-1 CSV, or a format's `EOFException`, is retried without end | `SourceReaderTest.namesLineOfLatin1Csv`†, `reportsIoExceptionOfFormatAsMalformedFile`† | A plain `IOException` |
| Spill files exceed every disk, and slow other jobs | `BadWorkerIT.failsJobWhoseSpillFilesExceedTheDiskBudgetAndSparesTheOther`, `DiskFaultTest.abortsOnlyTheJobWithTheMostTemporaryBytes`† | The job does not fail; the wrong attempt is aborted |
| A hanging command gets no second attempt | `BadWorkerIT.givesHangingCommandASecondAttempt` | The job does not complete |
| Only the leader loses the store | `UnusableStoreTest.transfersLeadershipOnlyIfFollowerReachesStore`† | The leader stays |
| A BGZF boundary inside a CIGAR | `BamFormatTest.splitsInsideCigarThatResemblesFixedFields` | "cannot split the file" |
| An error at opening counts as corruption | `DiskFaultTest.keepsPartitionThatCannotBeOpenedForAWhile`†, `BadWorkerIT.readsMorePartitionFilesThanItsDescriptorLimit` | `SOURCE_INVALID`; the job does not complete |
| IRSA and `role_arn` | `S3AccessTest.assumesRole*` | Access is denied |
| A `noexec` temporary directory | `NoexecDirectoryIT` | `run` does not end in 120 s |
| `OMP_NUM_THREADS=1` | `LauncherIT.workerCoreCountIgnoresOpenMpVariable` | 1 core of 32 |
| A bucket in another region; an expired token | `S3AccessTest.redirectsFirstPutToRegionOfBucket`, `retriesHeadWithExpiredTokenAndThenReportsDenial` | Status 301 and 400 are final |
| A part is moved right after the manifest's PUT | `FailureModesIT.completesJobWhosePartIsMovedAsSoonAsTheManifestExists` | The job fails |

## Refused input and small faults

| Defect | Test | On 0.1.0 |
| --- | --- | --- |
| `inf` and `nan`; BED with spaces; an empty CSV part; an index beside the input | `InputFilesTest.readsNonFiniteNumbers`, `readsSpaceSeparatedBed`, `readsCsvFilesWithEmptyPart`, `skipsIndexBesideInputExceptAmongSideFiles` | Each is refused |
| `zstd --long=28` | `SourceReaderTest.readsZstdWithLongWindowUpToLimit`† | "requires too much memory" |
| A FASTQ error lacks the read's name | `TextFormatsTest.namesReadOfBadFastqRecordInLaterSplit` | An offset, and advice on wrapped lines |
| A directory is left beside the output | `DirectoryContractTest.cleanupCreatesNothingBesideTheOutput`† | `.spotline-…-deleted-…` appears |
| `cluster up` has no port option | `ClusterLifecycleIT.listensOnRequestedPortsAndKeepsThem` | By hand: "Unknown options: '--port'" |
| `jobs` is slow | `JobLifecycleTest.listsAllJobsAtOneInstantOfTheScheduler`† | 20 scheduler queries for 20 jobs |
| `/health` is 200 while joining | `MemberRepairTest.reportsInitialMemberWithEmptyLogAsJoining`†, through `TestGroup.getHealth` | 200 |
| A versioned bucket keeps deleted objects | `MinioContractTest.deletesEveryVersionInAVersionedBucket`† | 5 versions remain |
| `LocalRunner` is not in `maven/` | `JobTemplateIT` | By hand: `maven/` has no `spotline-execution` |

## Tests that passed on 0.1.0

- The first test of a hanging command had 24 tasks on workers with two slots. The old rule did duplicate a sink's last task. It failed
  with two unfinished tasks and fewer than 20 results, as when one is queued behind the hanging one. The test now has 12 tasks on four
  one-slot workers.
- `InputFilesTest.keepsRowsOfProcessSubstitution` depends on a race, which 0.1.0 won in this run. `PipeTest` covers that defect.

## All at once

`CombinedFaultsIT` runs the nightly pipeline under `crash`, with a worker that has a wrong store secret and a job that causes SIGSEGV.
On 0.1.0 it fails at the broken worker's denied access. One run at `large` (time-scaled, S = 300; 12 workers with 2 slots; load average
up to 96 on 32 cores) gave the expected digests in 70 s, with 40 revocations and 2 leader changes. The broken worker was quarantined
under each leader, and the other job failed at its third crash.

## Decisions

| Case | Decision |
| --- | --- |
| Times that decrease at a failover | Reports of an unfinished job show the last replicated times, about 1 s old. Committing a record for each report would let a polling client fill the Raft log. `recover` still returns to the times of the last decision. |
| Two files disagree on a contig that the glob's first file lacks | Not detected. Each record is still read as written. Refusing contigs that the first file lacks would refuse per-chromosome VCF files, and comparing all pairs needs a pass over every header before the first task. |
| A local input is edited in place, with its size and modification time restored | Not detected in 0.2.0, because the change time also changes when cleanup removes the hard link of a published part. [Now detected](dedicated-jvms.md#changed-input-files). |
