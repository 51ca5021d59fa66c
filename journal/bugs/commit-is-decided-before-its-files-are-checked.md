# commit_is_decided_before_its_files_are_checked

- **Symptom:** A resumed job published a corrupt retained part, failed if the retained output was deleted, and hung if the leader lacked temporary space. A job with parts in another store failed after all its work.
- **Cause:** The commit was decided first. Reused parts were then copied through a temporary file and compared by length.
- **Fix:** `JobPublisher` holds the scheduler's proposal until `PartVerifier` has checked every file, and has copied and hashed the reused ones. `PartRebuilder` rebuilds the others. Copies to or from a directory are streamed. A job's own parts are not read again: they were uploaded with checksums under unique names.
- **Cost:** One more listing per commit. The leader reads all reused output once. The commit record has two new fields.
- **Test:** `CommitVerificationTest`, `ObjectStoreContract.copiesReusedPartsAndFindsTheDamagedOnes`

Found by an independent tester (a model) of resume, and by others of client histories and workers. Fixed.
