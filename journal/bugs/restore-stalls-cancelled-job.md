# restore_stalls_cancelled_job

- **Symptom:** After the restore of a backup, a job with a directory output stalled if it had been cancelled since.
- **Cause:** Its cleanup had deleted the marker, and no leader created it again.
- **Fix:** The marker's record holds the file system type and inode number of the output's parent directory. A new leader creates an absent marker if both match. Creating it after every recovery would accept a bare mount point.
- **Cost:** The job still stalls if the parent directory was replaced, or its inode numbers are not stable.
- **Test:** `MarkerCreatorTest.createsDeletedMarkerAgainOnlyOnTheSameVolume`

Found by an independent tester (a model) of the commit verification. Fixed.
