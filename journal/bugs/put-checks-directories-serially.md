# put_checks_directories_serially

- **Symptom:** `put` of 1,500 directories took two minutes instead of six seconds.
- **Cause:** It looked for a manifest in each directory in turn.
- **Fix:** Those requests run in parallel.
- **Cost:** None.
- **Test:** `ParallelUploadTest.looksForTheManifestsOfSeveralDirectoriesConcurrently`

Found by an independent tester (a model) of the clients. Fixed.
