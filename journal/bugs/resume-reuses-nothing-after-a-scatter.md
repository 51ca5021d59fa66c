# `--resume` reuses nothing after a `scatter`

Found by an independent tester (a model) as a new user. Open; the results are right.

- **Symptom:** A job fails after its cohort stage. `--resume` is refused, or runs that stage again, although `--cache` has all branches.
- **Cause:** The reused stages are fixed before the first task: workers move their retained files then, and one check confirms the dependencies. Whether the branches give the same records is known only once they have ended.
- **Options, by reasoning:** Reusing the cohort if all branches are found in the cache is wrong when a later check rejects an entry, because an adopted stage cannot be withdrawn.
  The right fix adopts the cohort at the gather, if the gathered digests are equal. It needs a second adoption of files, a second check of dependencies, and samples whose inputs are hits. That was not built.
- **Test:** `CacheFreshnessIT.resumedJobReusesAStageAfterUnchangedBranches`, which is expected to fail.
