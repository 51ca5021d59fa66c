# `run` leaves the parts of an uncommitted job on S3

- Found by: an independent tester (a model) of operations.
- Symptom: After a failure or a timeout, `_parts/<job>/` stayed under the output.
- Cause: `run` deleted only local attempts, and its cluster ended before the leader's cleanup.
- Fix: `UncommittedParts` cancels the job, and deletes its parts once the cluster is killed, if the job has failed or is cancelled and the
  output has no manifest.
- Cost: After SIGKILL the parts stay, because the job's state is unknown.
- Test: `RunCleanupIT`
