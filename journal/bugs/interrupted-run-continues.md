# `run --state-directory` continues an interrupted job

- Found by: an independent tester (a model) of operations, by reading the code.
- Symptom: The next `run` executed tasks and commands of the interrupted job, so a short one could publish its output in place of the new
  job's.
- Cause: `run` cancelled the job only after all workers had joined, and the leader gave tasks to the first one.
- Fix: `run` starts its workers after the cancellation. A job whose commit was decided before the interruption still publishes.
- Cost: With `--state-directory`, the workers start after the coordinator instead of beside it.
- Test: `RunCleanupIT.runsNoTaskOfAnInterruptedJob`
