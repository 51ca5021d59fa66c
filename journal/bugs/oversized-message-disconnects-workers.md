# A job with many input files disconnected its workers without end

Found by an independent tester (a model) of limits, with 60,000 files. The job stayed `running`, and no log named the cause.

- **Cause:** Each attempt at a source's first task had the list of all files, and one message holds all of a worker's leases of a scheduling pass.
  The transport closed the connection above 64 MiB, in both directions, so the same message followed each registration.
- **Fix:** Only an attempt that starts at position 0 gets the list; the others discarded what they derived from it. A message above 64 MiB is sent as several frames,
  so the reader has no limit that the writer lacks. This replaces the special case for `started_jobs`.
- **Rejected:** Splitting `LeaderMessage` by its repeated fields. Several of them must be applied together or in a fixed order, one lease can exceed the limit by itself,
  and the workers' reports would need the same again.
- **Cost:** One more copy of a message above 64 MiB. A worker still holds the lists of all first tasks that it has leased, each bounded by the plan's limit.
- **Tests:** `ControlConnectionTest.deliversAMessageAboveTheFrameLimitWholeAndInOrder`, `MessageCodecTest.decodesMessagesAroundTheFrameLimit` and `SourceSplitsTest`.
