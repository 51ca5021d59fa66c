# The length of a directory output's name stopped the cluster

Found by two independent testers (models), of the core and of the clients. Fixed. No release had it.

- **Symptom:** With a directory output whose name had 34 characters, some other lengths or over about 70, the job stayed `committing`. The leader restarted five times per second, so no other job ended.
- **Causes:** The check for an orphaned S3 manifest built that manifest before it tested for S3. It cut each attempt's URI at the length of the output's, although a directory's attempts are beside it. Most lengths gave a wrong name that nothing used; some gave an invalid one. The unchecked exception then ended the tenure of every leader.
- **Fix:** The check tests for S3 first, and `createManifest` refuses a base that does not contain the attempts, so any such call now fails in every test. An unchecked exception in a job's publication stalls only that job, with the exception as its reason. One in its cleanup, in the save of a branch or in the early copy of its hits is handled like an I/O error.
- **Rejected:** Failing the job, because its output may already be published.
- **Why no test found it:** All used short names.
- **Cost:** One prefix comparison per part.
- **Tests:** `JobLifecycleTest.completesJobWhateverTheLengthOfItsOutputName`, `keepsItsTenureAfterUncheckedExceptionsInACleanupAndAPublication`, `CacheWriterTest.omitsABranchWhoseSaveThrowsAnUncheckedException`. The early copy has none.
