# webhook_loses_ends_of_evicted_jobs

Found by an independent tester (a model) of the operator's tools. Fixed.

- **Symptom:** The receiver answered 503 for 11 minutes, in which 1,102 jobs ended, nearly all of them SELECTs. It then got 1,001 ends, without that of the only real job.
- **Cause:** The notifier reads the ends from the replicated state, which evicts the oldest cleaned jobs.
- **Fix:** A leader with a webhook deletes a job's data as before, but proposes `cleaned` only once the end is posted or a day old (`WebhookBacklog`).
- **Options:** An eviction rule in the state would differ between a replica and a replay, which lacks the superseded positions. A queue in memory would not survive a failover. The summaries of idempotency keys omit SELECTs and jobs without a key.
- **Cost, not measured:** While the receiver is down, the state keeps up to 10,000 more jobs with their commit and checkpoint records, and each new leader repeats their deletions. Beyond that count, the leader warns.
- **Test:** `MonitoringTest.evictsNoJobBeforeItsEndIsPosted`.
