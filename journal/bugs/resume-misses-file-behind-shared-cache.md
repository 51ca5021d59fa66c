# `--resume` missed a file that two stages load through one cache

- **Found by:** An independent tester (a model) of the clients.
- **Symptom:** Two functions passed their own loaders of one file to a static cache. After an edit of the file, the second stage's old output was published.
- **Cause:** A read counted only for the stages that can reach the method that made it. The second loader never ran.
- **Fix:** A stage that can read at all records what any task has read in its JVM so far. Reads of `define` still count only where they are reachable,
  because the client repeats them and digests the resulting values.
- **Options:** Limiting this to stages that share an object would miss a cache in a library's static field.
- **Cost:** A changed file or a directory listing in one branch can rerun a parallel stage that reads files or uses a library.
- **Test:** `ExternalReadsTest.cachedReadCountsForAStageWhoseOwnLoaderNeverRuns`. In `cachedReadCountsOnlyForStagesThatCanRead`, the unaffected stage no longer calls a library.
