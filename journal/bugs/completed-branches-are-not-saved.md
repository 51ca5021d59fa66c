# Completed branches were dropped from the cache

Found by an independent tester (a model) of the core. Fixed.

| Symptom | Cause | Fix | Entries, before and after (measured) |
| --- | --- | --- | --- |
| A job fails on a slow store | It awaited uploads for 30 s in all. | The 30 s count from the last finished upload, and are 10 minutes while one runs. The log names each dropped branch. | 3 and 10 of 10 |
| The store is down for 25 s during the copies | A save ended at any error. | It is repeated while the store is unreachable, and three times otherwise. | 0 and 4 of 4 |
| A shared stage fails that the branches do not read | A save waited for all shared stages of its scatter. | It waits for those that its branch reads. | 0 and 2 of 2 |
| The cohort ends while the branch of a damaged hit uploads (seen once, in `BranchesIT`) | Its checkpoint was released as obsolete. | A gathered stage is not reclaimed until its branch is saved. | |

- **Options:** Repeating every unavailable save without limit would let one unreadable object block the commit, which waits for the saves.
- **Cost:** A failure is reported once the uploads have ended: after 122 s instead of 43 s in the first script.
- **Tests:** `CachedBranchesTest.failingJobAwaitsSlowUploadsButNotEndlessOnes`, `savesABranchBeforeASharedStageThatItDoesNotRead`, `savesARepairedHitWhoseUploadEndsAfterTheCohort`, `CacheWriterTest`
