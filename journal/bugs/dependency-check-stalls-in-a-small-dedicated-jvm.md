# The check of dependencies stalled in the dedicated JVM of a small worker

Found by an independent tester (a model) of the cache's fixes. It was a regression of [the new check](dependencies-are-confirmed-too-early.md), and in no release. Fixed.

- **Symptom:** A cached job that sets the time zone, and whose command needs two cores, stayed `stalled` beside an idle worker with two cores. Another job had used both workers at its start.
- **Cause:** Only a worker that could run a command may check it. `JvmAllocator` chose large workers only for runnable commands, and a command is not runnable before its check.
- **Fix:** A command with unconfirmed dependencies counts as active.
- **Cost:** Such a job can restart a large worker's JVM although it then runs no command there.
- **Test:** `ResumeTest.dedicatesTheJvmOfAWorkerThatCouldCheckTheStage`
