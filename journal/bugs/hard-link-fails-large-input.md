# A hard link to a large, unchanged local input fails the job

- Found by: an independent tester (a model) of the clients.
- Symptom: `cp -al` during a job failed it with "was modified or deleted", once the glob exceeded 256 MiB. So did a link to a large named file of a job.
- Cause: Only a file with a digest survives a new change time; see [local-input-edit-after-link-change.md](local-input-edit-after-link-change.md).
  The CRC-32C of a named file was not used as one, and neither was the manifest behind a symbolic link.
- Fix: Both are used now. The leader hashes all other local inputs in the background, and stores the digests with the job's checkpoints (`InputDigests`).
  A task that finds another change time compares the file with that digest, and continues at its offset.
- Still open: A change before the leader has hashed the file fails the job, with the remedy. A link alone, and a link with an edit that restores the
  modification time, leave equal metadata, so only bytes read before the change can distinguish them. Closing that interval requires the submission
  to read all input, which for a large one exceeds the clients' timeouts.
  `readsALargeInputAfterAHardLink` and `detectsAnEditAfterTheLinkCountChanged` show those two cases. Accepting both would give wrong results for the second, so both fail the job.
- Cost: One thread of the leader reads those inputs once. After a change, each worker that reads the file hashes all of it.
- Test: `LargeLocalInputIT`, `LocalInputsTest.readsALargePartOfAnOutputAfterItsCleanup`; `readsALargeInputAfterAHardLink` is expected to fail
- Considered, not built: Hashing samples of a large file passes both tests, but misses an edit between the samples. A time limit instead of 256 MiB only
  moves the boundary, and delays every large submission. inotify distinguishes a write from a link, but reports neither a write from another
  machine nor one through a mapping. Accepting a new link count is the rule that mixed edited bytes in.
