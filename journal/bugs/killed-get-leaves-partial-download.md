# killed_get_leaves_partial_download

- **Symptom:** SIGKILL during `get` left a hidden partial download.
- **Cause:** No later command could tell it from a running one.
- **Fix:** Each download locks a file in its directory. The next download into the same parent deletes the directories that are not locked.
- **Cost:** One listing of the parent directory.
- **Test:** `ClusterDirectoryIT.deletesPartialDownloadAfterSigkill`

Found by an independent tester (a model) of the operator's tools. Fixed.
