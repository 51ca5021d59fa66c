# The glob `input/*/` also read the files beside the directories

Found by an independent tester (a model) of the clients. A merged file was counted beside its sources.

- **Cause:** Resolving the glob removed the trailing slash before the matcher, which handles it, received it.
- **Fix:** The slash stays, and selects only directories, as in a shell.
- **Test:** `LocalGlobTest.selectsOnlyDirectoriesWithATrailingSlash`.
