# One job with an unwritable output blocked all jobs

Found by two independent testers (models), of request histories and of workers: with one job's output on a full volume or behind a dangling link,
a job of higher priority with a healthy output ran no task.

- **Cause:** uploads were retried without end and kept their leases. Any failing URI also marked the worker as lacking the cluster's store.
- **Fix:** `StoreClient` reports an outage, and retries without a bound, only while the cluster's store does not answer. Otherwise the attempt
  fails after three requests, and its job is stalled with the error. Inputs and the job's jar had the same loop.
- **Cost:** while only writes fail, the sink's tasks are computed again, with a backoff of up to 10 s per worker.
- **Tests:** `TaskTest.releasesTheLeaseOfAnUnwritableOutputAndReportsNoOutage`, `TaskTest.releasesTheLeaseOfAJobWhoseJarIsUnreadable`.
