# upgrade_skips_job_with_found_output, upgrade_continues_parallel_lookup_sum, export_of_earlier_client_cannot_continue

Found by an independent tester (a model) of the operator's tools, with real installations of 0.5.0. Fixed.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A job that was restored under 0.5.0 published that release's wrong `distinct()` records, after the upgrade and the deletion of its output. | `JobUpgrader` assumed that a job with `output_found` publishes nothing. | It is upgraded like any other, and keeps that record at its restart, so that its cleanup spares the published parts. | `JobUpgraderTest.restartsARestoredJobWhoseOutputWasFound`, `MetadataStateTest.keepsTheFoundOutputAtARestart` |
| A job with a parallel sum over `Lookup.getAll` failed as nondeterministic after the upgrade, or published the old sums. | The [fix of mapped lists](internal-steps-look-like-the-jobs.md) changed those records, and had no `RestartReason`. | `LOOKUP_LISTS` | `JobUpgraderTest.restartsOnlyJobsOfAffectedReleases` |
| The repetition of an export by a 0.5.0 client removed its `_SUCCESS`, and failed for ever with "the manifest of another commit". | That client drops the field `totals`, and the check compared bytes. | It compares the commit id and the files. | `ExportContract.continuesTheExportOfAnEarlierRelease` |

The cost is the work of the jobs that now start again.
