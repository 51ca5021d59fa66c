# A `define` that killed its worker was planned without limit

- **Found by:** a developer (a model), by reading.
- **Cause:** A lost worker never counts against a submission, because of [revocations](worker-faults-refuse-submissions.md).
- **Fix:** A killed JVM has a successor that reports it, and a revoked one has none. Five such reports from the workers of one order refuse it. Planned restarts and crashes of job code do not count.
- **Open:** A planner that takes its whole machine down looks like a revocation.
- **Test:** `PlanningWorkersTest.refusesAnOrderOnlyIfItKeepsKillingItsWorkers`; not tried on real processes.
