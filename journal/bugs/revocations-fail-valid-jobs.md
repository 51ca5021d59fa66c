# Revocations and single workers failed valid jobs

Found by independent testers (models) of recovery, workers, operations, resume and request histories. A job failed when:

- half of the fleet was revoked and the survivors' disks filled, or an autoscaled fleet was still booting;
- it had fewer than its minimum of workers, and those were too small or lacked a program;
- a broken worker was alone for some seconds, or one worker of four could not run `define`;
- the store answered 403 to everyone for 20 s;
- the only worker with a large disk was busy, or two jobs that each fit aborted each other's attempts.

**Cause.** `FailureHandler` failed a job after a count and 15 s unless one of five exemptions applied. Machines take minutes to start.

**Fix.** `FailureRule` fails a job only on a recurring fault that no registered or expected worker could avoid; see
[Failures](../../docs/reference/failure-modes.md#failures). The lost workers are replicated, so a new leader expects them too. On a worker, the oldest attempt that fits
by itself continues, so attempts cannot abort each other without end. A longer timeout would only have moved the limit.

**Cost.** Faulty jobs end later in some cases, and are `stalled` with the error until then.

| Fault | Time until the job fails |
| --- | --- |
| An exception, a crash or a missing program, on a complete fleet or on three machines | Three attempts, as before |
| The same on one or two machines, while another is expected | Up to 8 minutes, instead of 15 s |
| A task that exceeds an empty disk | Three attempts, and one on each larger disk; 8 minutes while workers are expected |
| Any other I/O error | Six attempts over 15 s, as before; up to 8 minutes on under six machines while another is expected |
| A job's data fills the disks of a complete fleet | 15 s for a large task, otherwise 4 minutes instead of 15 s |
| The same after an unreplaced loss; refused credentials; a full file system | Never |

**Tests.** `FailureRuleTest`, `DiskFaultTest.finishesTheOldestAttemptThatFits`, `TaskTest.reportsAnExceptionOfDefineAsRetryable`, `SideFileCacheTest`,
and `SimulationTest.stallsOnTheFullDisksOfSurvivorsUntilTheReplacementsRegister`. The simulator had reported a full disk as a preemption, which hid this bug.
