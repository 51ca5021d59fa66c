# interrupted-get-leaves-staging-directory

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** SIGTERM during `get` left `.staging-UUID` beside the destination.
- **Cause:** Only `close()` deleted it.
- **Fix:** A shutdown hook renames and deletes it, so that a partly deleted directory cannot be published. SIGKILL still leaves it.
- **Cost:** None.
- **Test:** `ClusterDirectoryIT.deletesPartialDownloadAfterSigterm`.
