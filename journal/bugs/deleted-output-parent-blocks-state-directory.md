# A deleted output parent blocks every later run of a state directory

- Found by: an independent tester (a model) of the operator's tools. 0.3.0 did not have it.
- Symptom: After an interrupted `run --state-directory` and `rm -rf` of its output's parent, every later run with that state exited with 5 after 30 s.
- Cause: Each run recovers the group. A recovered group cancels a job only once it can see the output's volume, because it may be a restored backup.
- Fix: `run` creates the interrupted job's absent marker before the cancellation, whose cleanup deletes it.
  If that fails, as a tester (a model) of the fix showed with a dangling link, the run warns after 30 s and continues beside the pending cancellation.
- Rejected: Only continuing beside the pending cancellation would refuse a new run with the same output path. A recovery that the log marks as a
  plain continuation needs a format change, and would also drop the protection of an S3 output whose manifest is denied.
- Cost: The deleted parent exists again, empty. If the volume is unmounted, that directory is under the bare mount point, and the job's attempts stay on the volume.
- Test: `RunCleanupIT.repeatsAnInterruptedJobWhoseOutputParentWasDeleted`, `runsBesideAnInterruptedJobWhoseOutputParentCannotBeCreated`
