# The ranges of divided tasks ignored job priorities

A lead of a reviewer (a model), reproduced in a unit test.

- **Symptom:** a new worker got ranges of a low-priority job, while tasks or ranges of a higher priority waited.
- **Cause:** `GapDispatcher` leased the ranges of all jobs, longest first, before any task. Its backlog also stopped the division of every job's tasks.
- **Fix:** each pass leases the ranges and then the tasks of one priority at a time. A backlog stops division only up to its own priority.
- **Cost:** the head of a low-priority task keeps its buffers until its ranges get slots.
- **Test:** `PriorityTest.leasesNoRangeOfALowerPriorityWhileAHigherOneWaits`.
