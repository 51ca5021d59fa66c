# A cache ignored `--rerun` and its expiry

Found by independent testers (models) of reuse and of the operator's tools. Fixed.

- **Symptom:** `--resume JOB --rerun STAGE --cache NAME` took the named stage's branches from the cache. An entry was used 15 s after a `--cache-ttl` of 1 s. Conversely, a job that outlasted the TTL lost the entries that it had just saved.
- **Cause:** The lookup never read `rerun_stages`. Only the collector, every 5 minutes, applied the expiry, and a new use renewed the entry. The expiry counted from the submission.
- **Fix:** The resumption lists the named stages, and `RerunBranches` excludes each branch that has one or derives from one. A submission that finds an expired use first deletes the expired descriptors. Only ignoring them would let its own use revive them for the next job. The expiry now counts from the job's end, which the next collection stores in the use.
- **Cost:** A submission reads the cache's uses: one listing, and one object per unexpired job.
- **Tests:** `CacheFreshnessIT.rerunExcludesTheNamedBranchesAndThoseAfterThem`, `usesNoEntryAfterItsExpiry`, `countsTheExpiryFromTheEndOfTheJob`
