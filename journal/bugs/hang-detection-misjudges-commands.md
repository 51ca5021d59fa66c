# A waiting command was killed despite its log, and a busy loop was reported as running

Found by a reviewer (a model) of the documents.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A command whose work runs elsewhere failed after 30 minutes, although it printed its progress. | Only records and CPU time counted. | A log line restarts the idle timeout, but not the record timeout. | `HangingTaskIT.completesJobsThatComputeSilentlyOrEmitSlowly` |
| A job whose tasks all loop was `running` for 6 hours per attempt. | Every attempt with a slot counted as working. | One without a record for the idle timeout does not, so the job is `stalled` with that reason. | `StallReportTest.reportsTasksWithoutARecordForTheIdleTimeout` |

**Cost:** a hanging command that keeps printing fails only at the record timeout. A valid tool that emits nothing for 30 minutes is `stalled` until it does, unless it states a timeout.
A command without output, log lines and CPU time cannot be told from a hanging one, and still needs `--idle-timeout`.
