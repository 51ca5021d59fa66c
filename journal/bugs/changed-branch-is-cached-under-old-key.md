# A branch that differed on a worker was cached under the submission's key

Found by independent testers (models) of reuse and of the core. Fixed.

- **Symptom:** A branch's function read a parameter file, which was edited during the job. The job completed with the new value, and a later job with the old value got that result from the cache. With a random salt in the branch, a join on one worker lost most pairs.
- **Cause:** Once a worker had run a task, it ignored other values in a branch, because a task can change a shared object such as a memo.
- **Fix:** On such a difference, the worker checks whether the shared objects have changed: the values of `define`, and the items. If they have not, the job fails by name. So it does if a second definition differs from the first. Otherwise it continues as before. In either case, a branch whose values are not known to be the submitted ones reports unproven dependencies, so it is never saved.
- **Options:** Failing on every difference would fail valid jobs with a shared memo. A flag in the leader would be lost at a failover; the side output is replicated.
- **Cost:** A worker digests the items once. A job with a cache always collects side outputs. A branch that captures a memo which tasks have filled was not saved, until [a later fix](shared-memo-prevents-caching.md).
- **Open:** If tasks have changed a shared object, or one cannot be read, a value that differs from the submission, but not between two definitions, is only sampled on a second worker.
- **Test:** `BranchDefinitionTest`
