# marker_recreated_on_other_volume

- **Symptom:** A new leader created the marker on another volume at the same path, and the job completed there.
- **Cause:** The roots of all volumes of one type have the same inode number.
- **Fix:** A mount point has no identity. That of another directory includes its creation time, where known.
- **Cost:** After a restore, a cancelled job whose output is directly under a mount point stalls until its marker is created.
- **Test:** `MarkerCreatorTest.mountPointHasNoIdentity`

Found by an independent tester (a model) of resume. Fixed.
