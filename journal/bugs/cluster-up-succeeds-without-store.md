# cluster_up_succeeds_without_store

- **Symptom:** `cluster up` sometimes succeeded although its store was about to exit.
- **Cause:** A new leader reports the store as reachable until a request has failed.
- **Fix:** The start also waits for the list of jobs, which needs the decision log.
- **Cost:** One request.
- **Test:** `ClusterDirectoryIT.keepsOptionsOfTheLastSuccessfulStart`. It depends on a race: in one run without the fix, it passed.

Found by that test under load. Fixed.
