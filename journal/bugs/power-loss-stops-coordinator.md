# A power loss stopped a coordinator for good

**Found by** an independent reviewer (a model), with crash images of ext4, and on real machines, where one coordinator exited 276 times. A tester of the operator's tools found the deleted directory.

**Symptoms.** A member exited at every start if its received snapshot was empty, or if it had no snapshot while its log started above 0. Members whose data directories were deleted stayed `joining`. `credentials create` exited with 0 before its directory was durable.

**Cause.** Ratis syncs no directory and no received snapshot. A corrupt file and a newer format threw the same exception, and both ended the process. There were three implementations of a durable write, and two more copies without the directory's sync.

**Fix.**
- `RaftStorageValidator` runs before the server starts: the snapshot that Ratis selects must decode and match its MD5, and the log must continue it. Only `NewerFormatException` ends the process. Other storage is replaced by a leader, or by a recovery. A corrupt identity counts as an empty disk, and a vanished directory is created again.
- `DurableRaftStorage` syncs the directory after each vote and each new segment, and a received snapshot before its rename. No callback precedes a vote's reply, so it replaces a field of Ratis's log by reflection. Renaming a complete `raft-meta.tmp` at the start was rejected: nothing promises that its name survives either.
- `LocalFiles.replaceFile` and `publishPath` write the coordinator's files, credentials and a local cluster's files. So `protocol` now depends on `storage`. A directory store syncs its deletions.

**The seeded test found two more bugs.**
- An open segment that ends before the snapshot refuses every append. At each restart, the member also took its snapshot for progress and reported `follower`, which kept its peers from recovering the group. That storage is now invalid, and a snapshot is no progress.
- A removed member that restarted added its old id again. A leader that still had a sender for it failed with "Found duplicated element", and then admitted nobody. Ratis registers the request before that check, and never removes it. A resumed member outside the configuration now takes a new id.

**Cost,** not measured: a start reads the snapshot and the log twice, each flush of the log lists its directory, and a vote, a segment and a deletion each sync a directory. Without a leader, invalid storage costs the 20 s of a recovery.

**Not covered.** The format version has no checksum, so a flipped bit in it can look like a newer release. `createDirectories` does not sync a directory that another process has just created.

**Tests.** `PowerLossTest` (`-Dspotline.seedCount=100` runs more seeds), `FileSyncTest`, which reads the syncs from the flight recorder, and `MemberRepairTest.neverAddsARemovedIdAgain`.
