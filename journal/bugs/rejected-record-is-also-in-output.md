# What a function emitted for a rejected record stays in the output

- Found by: an independent tester (a model) of the documented caveats.
- Symptom: A `flatMap` emitted two fields of a line and then rejected it. The line was listed as skipped, and both fields were in the
  output.
- Cause: A rejection ignored the call's earlier records.
- Fix: A rejection after an `emit` of the same call fails the job, and the error says to validate first. Buffering would need unbounded
  memory, and would drop the earlier records that a batching `mapPartitions` emits. Counters still count the rejected call, which is how a
  job counts its bad records by reason.
- Cost: A job that emits before it rejects must be changed.
- Test: `SideOutputTest.refusesToSkipARecordWhoseFunctionHasEmitted`
- Counters: Undoing the counts of a rejected call was considered and rejected. Every release has promised that each call counts once, and
  that a rejected call's counts stay. A job that increments a counter and then throws would silently report zero.
