# root_owned_empty_output_blocks_workers

- **Trigger:** The leader runs as root, the workers as another user, and the output is an existing empty directory of root.
- **Symptom:** The job stalls indefinitely with "access is denied". 0.3.0 completed it.
- **Cause:** `OutputMarker.createDirectory` copies the owner and mode of the output directory instead of those of its parent.
- **Fix:** No fix was tried.
- **Test:** `OutputMarkerTest.parentOwnerCanWriteAttemptsBesideAnEmptyOutputOfRoot`, marked as expected to fail.

Found by an independent tester (a model) of outputs. Open.
