# idempotency_key_is_evicted_with_its_job

Found by an independent tester (a model) of the known issues. Fixed for 20,000 later jobs.

- **Symptom:** After 1,005 SELECTs, or 40 jobs with an argument of 1 MiB, a retry got `output_exists`, or published again.
- **Cause:** The key was an index of the list of jobs, which is limited in count and bytes.
- **Fix:** An eviction leaves one record with the key, the digests of the submission and a summary of the report, of which a large failure or large counters are dropped.
  It takes the sequence number of the job's last record, so replicas and replays derive it without a proposal. A retry and `GET /v1/jobs/{id}` return the summary.
- **Options:** A time limit alone bounds no bytes, so the limit is a count. A SELECT leaves no record: its result is deleted with it, so a new run serves a retry better.
- **Cost:** An estimated 0.5 kB per key, so up to about 10 MB in each snapshot and full log entry.
- **Tests:** `IdempotencyTest`, `MetadataStateTest.keepsABoundedNumberOfEvictedKeysOnEveryReplica`
