# coordinator_directory_is_readable

- **Symptom:** Other users of a coordinator's machine could read its Raft log, which holds job arguments and loaded files. A local cluster was protected by its parent directory.
- **Cause:** The directories had the mode of the umask.
- **Fix:** A new data directory has mode 700. So do `raft-storage` and `temporary-jars` after each start. An existing data directory keeps its mode, because it can belong to another user.
- **Regression:** An independent tester (a model) of restores found that a member did not start if another user owned its group-writable `raft-storage`. A refused `chmod` is now only logged.
- **Test:** `DataDirectoryAccessTest`, and `DataDirectoryModeTest` for the regression

Suspected by an independent tester (a model). Fixed.
