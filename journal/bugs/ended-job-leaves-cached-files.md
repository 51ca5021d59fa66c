# ended_job_leaves_cached_files

- **Symptom:** 0.3.0 promised that an ended job leaves nothing on workers, and only logs and parts in the store. Its jar and side files stayed on the workers, and its jar and file lists in the store.
- **Cause:** The caches were bounded only by size, and a file list counted as a committed part.
- **Fix:** A worker deletes a jar or side files 10 minutes after the last job that used them. The cleanup deletes the file lists.
- **Cost:** A job that starts later fetches them again.
- **Test:** `JarCacheTest`, `SideFileCacheTest.deletesAnEntryWithTheLastJobThatHasUsedIt`, `AssembledFilesContract.publishesOnlyTheFilesOfCommittedLists`; the check `cleanup` no longer exempts file lists.
- **Open:** The jar stays in the store for two generations. 0.3.0 documented that lifetime too, and a REST client may upload once and submit after the first job has ended, so the two promises exclude each other. `MetadataStateTest.releasesTheJarOfTheOnlyJobAtItsEnd` is expected to fail. Not tried: a new kind of upload that belongs to one submission, which the CLI could use.

Found by a reader (a model) of the documentation. Partly fixed.
