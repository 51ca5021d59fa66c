# deleted_directory_is_reported_as_file

- **Symptom:** Under load, the stand-in store once refused a PUT with "would make one name both an object and a directory", while other keys of that directory were written and deleted.
- **Cause:** `LocalFiles.createDirectories` tested existence and type in two lookups. A directory that was deleted between them counted as a file.
- **Fix:** One lookup decides. A deleted directory is a `NoSuchFileException`, which the store retries.
- **Cost:** None.
- **Test:** `StoreServerTest.writesWhileOtherKeysOfTheDirectoryAreDeleted`, which failed only now and then.

Found by that test. Fixed.
