# slow_store_blocks_publication

- **Symptom:** With a store latency of about 3 s, a decided commit was never published, and the store was reported as unreachable. 0.3.0 completed the job.
- **Cause:** One probe took longer than the threshold for an outage. Each attempt was withdrawn at such a false outage, before its record reached the decision log.
- **Fix:** An attempt waits for the log regardless of the probe, with a timeout that starts at 10 s and doubles. Up to 16 probes overlap, so latency alone causes no gap between their replies.
- **Cost:** If an outage begins during that write, the attempt is withdrawn after 10 s instead of 3 s. A leader that dies in between leaves an attempt without a reply.
- **Test:** `SlowStoreTest`

Found by an independent tester (a model) of the core. Fixed.
