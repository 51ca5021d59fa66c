# restore_deletes_committed_output

- **Symptom:** After a backup was restored, a job ran again, failed on its own manifest, and its cleanup deleted the parts of the committed S3 output.
- **Cause:** `deleteUncommittedAttempts` spared only the parts of its own commit record, and `isPublished` compared commit ids.
- **Fix:** Both cleanups spare what the present manifest lists. A manifest with the job's id counts as its publication.
- **Cost:** One more read of the manifest per cleanup pass.
- **Test:** `ObjectStoreContract.repeatedJobKeepsItsFirstOutput`

Found by an independent tester (a model) of the operator tools. Fixed.
