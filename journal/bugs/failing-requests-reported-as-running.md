# A job whose own S3 requests failed was reported as running

Found by the maintainers.

- **Symptom:** the job was `running`, not `stalled`, while all its S3 requests failed.
- **Cause:** while the cluster's store answers, a worker repeats a failing request for 45 s. Each new attempt counted as working, so the job stalled only after five failures on every worker.
- **Fix:** from a failure of the store until the job's next result, an attempt counts as working only once it has outlasted those retries.
- **Cost:** after the store has recovered, a job with long tasks stays `stalled` for up to a minute.
- **Test:** `StallReportTest.reportsFailingRequestsOfTheJobFromTheFirstFailureUntilAResult`.
