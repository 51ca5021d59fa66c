# A divided gzip task in a branch read the gzip bytes as its lookup table

Found by an independent tester (a model) of the night's real size. Without a fault, the job completed with wrong values, also in other
branches that used the same table, and cached them. The same tester found two more effects: a region read in a branch downloaded the whole
BAM file, and waiting for the store counted as hanging. A reviewer (a model) found that the access check of a submission omitted branches.

- **Cause:** A worker's graph has only templates, whose source is cleared, and `TaskStages.bindInputs` restored only the inputs. So `hasSource()` was false.
  One field, `TaskSpec.extracts`, held both kinds of extract, and `FetchPhase` told them apart by `hasSource()`. `AccessProbes` read only `StageGraph.stages`.
- **Fix:** Each lease of a branch has its source without the tasks, and the bound stage equals the leader's. Spooled source bytes have a field of their own,
  `source_extract`, so no answer of `hasSource()` can make them an input. `AccessProbes` uses `GraphSources.streamSources`.
- **Rejected:** Taking the source from the worker's own definition of the branch: the fetches start before the jar is loaded. Keeping the source in the template: its glob differs per sample, so no template would be shared.
- **Earlier results:** The release is a part of each cache key and retained job, so none of 0.5.0 is reused. An unfinished job that may hold such a table starts again (`RestartReason.BRANCH_TABLES`).
- **Cost:** The glob and a few flags per lease of a branch's source task.
- **Tests:** `LargeGzipIT.dividedRangesOfABranchReadTheirLookupTableAndTheStoreOnce`, `TaskStagesTest` and `DeniedAccessIT`. With two workers the first gave right values on 0.5.0, because
  both had cached the table; it now has a worker whose first attempt is a divided range.

The script of the store's outage still failed after that, and so did its control without a branch. A worker notices a silent store only after 20 s, so a shorter
`--idle-timeout` expired first. An attempt's time in a read from S3 now never counts as hanging (`HangingTaskIT.countsNoWaitOfABranchForTheStoreAsHanging`).

`TestJobs.runAtBothBudgets` now also runs each operator test inside a branch, divided and with spills. That found no further bug in the engine.
It did find the same mistake in the tests' own `RandomlyDividedJob`, which counted a template's inputs.
