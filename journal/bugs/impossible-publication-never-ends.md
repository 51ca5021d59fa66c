# impossible_publication_never_ends

- **Symptom:** A directory output with a name over 255 bytes was accepted. The job stalled in its publication and could not be cancelled.
- **Cause:** The submission did not test the names of the directories that it would create.
- **Fix:** It looks each name up in the existing ancestor, so the file system applies its own limit.
- **Cost:** None.
- **Test:** `DirectoryContractTest.refusesOutputWhoseNameIsTooLong`

Found by an independent tester (a model) of client histories. Fixed.
