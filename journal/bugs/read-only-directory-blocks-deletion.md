# A command's read-only directory blocked `cluster down`

Found by an independent tester (a model) of the operator's tools. Fixed.

- **Symptom:** A user other than root stopped a local cluster while a command had a read-only directory, as after `tar x`. `cluster down` and `--delete` exited with 8.
- **Cause:** Only the deletion after a command's normal end added permissions.
- **Fix:** `LocalFiles.deleteTree` adds them, and replaces the worker's own walk. The reaper of `run` adds them after a failed `rm`.
- **Cost:** Six system calls per deleted directory.
- **Test:** `LocalFilesTest`. The reaper's change has none.
