# interrupted_get_leaves_staging_directory

- **Severity:** leak (disk space)
- **Promise:** none explicit; related to O12
- **Trigger:** SIGTERM during `get`.
- **Result:** `.staging-UUID` with the partial download stays beside the destination, also after a successful repetition.
- **Cause (from reading):** OutputReader.java:74 relies on close(), without a shutdown hook; StagingDirectory.java:29 uses a random name.
- **Runs at 059e595:** 2 of 2 fail; the control passes.

Found by an independent tester (a model) of the operator tools. Open: no fix has been tried.
