# A hard link to a large, unchanged local input fails the job

- Found by: an independent tester (a model) of the clients.
- Symptom: `cp -al` during a job failed it with "was modified or deleted", once the glob exceeded 256 MiB. So did a link to a large named file of a job.
- Cause: Only a file with a digest survives a new change time; see [local-input-edit-after-link-change.md](local-input-edit-after-link-change.md).
  The CRC-32C of a named file was not used as one, and neither was the manifest behind a symbolic link.
- Fix: Both are used now. For any other large file, the error names the cause and the remedy.
- Not fixed: Without a digest from before the change, a new link cannot be told from a new link together with an edit that restores the
  modification time. Accepting it would bring back a wrong answer, and hashing all input would make the submission read it.
- Cost: None.
- Test: `LocalInputsTest.readsALargePartOfAnOutputAfterItsCleanup`; `readsALargeInputAfterAHardLink` is expected to fail
