# `CombinedFaultsIT` failed if the misconfigured worker never used the store

Seen in one run of the full checks, on an idle machine. Both jobs had ended as expected, but that worker's log had no `FAILURE_KIND_WORKER`.

- **Cause:** The test's, not the system's. The worker's only defect is its S3 key. The pipeline's input is local, and since 0.5.0 the jar comes from peers, so the
  worker fails only if it happens to get an upload or to read the jar first. In that run the crashing job occupied its JVM instead.
- **Fix:** The trace, seed, jobs and other assertions are unchanged. If the worker has not failed after both bursts, the test submits jobs whose every task uploads,
  while the pipeline is still unfinished, and requires them to complete and the worker to fail with that kind.
- **Rejected:** Making the worker fail before the trace starts, which would quarantine it for most of the test. Submitting the crashing job later, which changes the timing and still leaves the placement to chance.
