# slow_store_reports_publication_stall

- **Symptom:** With a store latency of 3.5 s per request, a job was reported as stalled with "cannot publish the output", and then completed. It took 127 s, against 36 s with 0.3.0.
- **Cause:** An entry of the decision log takes two requests, and a record waits for the running entry and for its own: 7 to 14 s. After 10 s the attempt was withdrawn, and all of its checks were repeated.
- **Fix:** The timeout withdraws an attempt only while the store is unreachable.
- **Cost:** None during an outage, which the probe detects within 3 s.
- **What remains:** Measured once at that latency, from the release of the last task to the job's end: 29 s with 0.3.0, and 85 s without a withdrawn attempt. The difference is 13 more sequential requests and one more wait for the log.
  They are the checks for foreign data and damaged parts before the decision, before the attempt and after it is logged. Each prevents a wrong output, so none was removed. At 20 ms per request they take about 0.3 s (calculated).
  A tester (a model) of the fix measured 98 s against 44 s at that latency, and 259 s against 85 s at 7 s, where the false stall still appears. That case is open, and has no test.
- **Test:** `SlowStoreTest.keepsAnAttemptWhileAReachableStoreWritesTheLogSlowly`

Found by an independent tester (a model) of outputs. Partly fixed.
