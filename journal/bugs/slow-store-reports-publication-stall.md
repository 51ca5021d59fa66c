# slow_store_reports_publication_stall

- **Trigger:** A store latency of about 3.5 s per request, or more.
- **Symptom:** The job is reported as stalled with "cannot publish the output", and then completes. One took 127 s, against 36 s with 0.3.0.
- **Cause:** A record waits for the running flush of the decision log and for its own, which exceeds `PublicationAttempts.INITIAL_LOG_TIMEOUT`. The rest of the slowdown was not analyzed.
- **Fix:** No fix was tried.
- **Test:** None.

Found by an independent tester (a model) of outputs. Open.
