# `--resume` ignored the methods of an operator's input records

- **Found by:** An independent tester (a model) of the clients, in two cases.
- **Symptom:** A resumed job published stale rows after an edit of a record's getter that Jackson calls, or of a file that a record's method reads
  when a function calls it through an interface.
- **Cause:** An operator's identity started from its functions and its result type, without the types of its arguments.
- **Fix:** Each node also registers the record and key types of its parents.
- **Cost:** A stage that uses a library runs again after an edit of any member of those types.
- **Tests:** `StageEditTest.editOfAGetterOfAnArgumentChangesTheIdentityOfAStageThatUsesALibrary` and `ExternalReadsTest.recordsTheReadOfAnInputRecordThatIsCalledThroughAnInterface`.
