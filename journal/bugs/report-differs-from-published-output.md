# report_differs_from_published_output

Found by independent testers (models) of the operator's tools and of the web page. Fixed.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a restore, a job whose output lacks a branch had exit code 0, and a cancelled repetition had no counters or rejected records. | The final report came from the second execution. | The commit and the manifest have `totals`. Every completed report takes those and its failed branches from the manifest that stays. | `BackupRestoreTest.restoredJobReportsWhatItsManifestRecords` |
| After a self-repair, the report had 5 of 77 compute seconds. | An `accounting` record reached the decision log only with another record, or when a client polled. | One with new compute or billed time is logged within 0.5 s. | `RecordFeedTest` |
| The job list, the heading and the tab showed a plain "completed" for a job without a sample. | They printed only the state. | They show "completed (1 branch failed)". JSON keeps the state. | `JobFormatsTest`, `WebPageIT.showsThatACompletedJobLacksBranches` |

- **Cost:** A running job writes about one log entry per second, as it did while a client polled. A job without workers writes none.
- **Limit:** A manifest of 0.5.0 has no totals, so a cancelled repetition of such a job still has no counters. The rejects file alone would give only their number.
