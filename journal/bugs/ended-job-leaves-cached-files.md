# ended_job_leaves_cached_files

- **Symptom:** 0.3.0 promised that an ended job leaves nothing on workers, and only logs and parts in the store. Its jar and side files stayed on the workers, and its jar and file lists in the store.
- **Cause:** The caches were bounded only by size, and a file list counted as a committed part.
- **Fix:** A worker deletes a jar or side files 10 minutes after the last job that used them. The cleanup deletes the file lists.
- **Cost:** A job that starts later fetches them again.
- **Test:** `JarCacheTest`, `SideFileCacheTest.deletesAnEntryWithTheLastJobThatHasUsedIt`, `AssembledFilesContract.publishesOnlyTheFilesOfCommittedLists`; the check `cleanup` no longer exempts file lists.
- **Second fix:** The jar stayed for two generations, which on an idle cluster never ended. A generation now also ends after 5 minutes without an unfinished job or a jar request. The deletion is unchanged: it follows the decision log, spares unfinished jobs, and uses no name twice.
- **Its cost:** A REST client must upload its jar again after an idle period. A cluster that is never idle keeps jars for two full generations.
- **Its test:** `GarbageCollectionTest.deletesAJarOnAnIdleClusterOnlyAfterItsLastJob`. `MetadataStateTest.releasesTheJarOfTheOnlyJobAfterTwoIdleGenerations` replaces a test that required a release at the job's end, which would refuse a client between its upload and its submission.

Found by a reader (a model) of the documentation. Fixed.
