# root_leader_blocks_worker_user

- **Symptom:** With a coordinator that ran as root, workers of another user could not write a directory output. 0.3.0 completed the job.
- **Cause:** The leader now creates the attempts directory, for the marker, and it belonged to root with mode 755.
- **Fix:** Below a directory that others may write, root creates directories with its owner, group, mode and ACLs.
- **Limit:** A sticky directory such as `/tmp` is excepted, because any local user could then replace parts. There, the output directory must exist and belong to the workers' user.
- **Test:** `OutputMarkerTest`, which needs root.

Found by an independent tester (a model) of the operator tools. Fixed.
