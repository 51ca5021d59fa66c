# A damaged format version, or a deleted `identity` and `lock`, stopped a coordinator for good

**Found by** an independent tester (a model) of the [fix for power losses](power-loss-stops-coordinator.md). Both exist in 0.5.0, and lose nothing.

**Symptoms.** After one flipped bit in the second byte of `identity`, the coordinator exited at every start with "has format version 22 ... upgrade it".
After the deletion of both files, as by `rm DIRECTORY/*`, it exited with "holds a raft-storage or temporary-jars that no coordinator created".

**Causes.** The checksum of `StoredEnvelope` omitted the version. The guard against deleting a user's files took those two files as the only proof of ownership.

**Fix.**
- From format 6, the checksum covers the version, and is verified first. Only an intact envelope can be newer. 0.5.0 compares the version first, so it still refuses format 6 by name.
  Asking the store whether a newer release has ever led was rejected: an upgraded follower can have newer files before that.
- Without those files, the guard examines what it would delete. It accepts only the names that a coordinator creates. Another program that uses Ratis also has
  a group id as a name, so `temporary-jars` or the group's `configuration-copy` must exist too.

**Cost.** Four more bytes per checksum. Stores that earlier builds of 0.6.0 have written, none of them released, are no longer readable.

**Not covered.** If `temporary-jars` and `configuration-copy` are deleted as well, but not Ratis's files, nothing shows whose they are, and the coordinator still refuses them.

**Tests.** `MetadataStateTest.reportsEveryFlippedBitAsCorruption`, `PowerLossTest.replacesStorageWhoseFormatVersionIsDamaged` and `replacesStorageWithoutIdentityAndLock` failed without the fix.
`ForeignFilesTest` has the other program's directory. Three tests that imitate another release now compute its checksum. The promise checker no longer excuses the exit of a coordinator with a corrupt disk.
