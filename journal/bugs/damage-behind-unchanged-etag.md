# damage_behind_unchanged_etag

Found by independent testers (models) of the known issues and of input formats. Fixed, with the exception below.

- **Symptom:** One bit changed while length and ETag stayed. The file was published from a cache or a retained job, committed, read by a later job and exported.
  A damaged index of a committed BAM file made a region read return no records.
- **Cause:** Release 0.5.0 trusted a version digest (ETag, length, expected digest) for ever and through copies. `pinFiles` and `loadHeaders` kept no digest at all.
- **Fix:** A version digest counts only for a job's own S3 part, until its commit. Manifests, splits and cache entries no longer carry one.
  - A copy asks the store for the CRC-32C of each range. Their combination is compared with the recorded one, so a named file, which every output of a branch is, passes through no machine.
  - Any other copy is read: a part with an XXH3, a copy into a directory, or one in a store without such checksums, such as MinIO.
  - The leader reads a job's own files in a directory. Workers no longer read them back, which came from the page cache anyway.
  - A task verifies each committed input. A pinned file is verified once per job and worker, and a loaded header's file unless BGZF or CRAM 3 checksums cover the header.
- **Cost:** Measured with 500 MB on one local worker, three runs of 0.5.0 and then three of the fix, at a load average of 35. Writing a directory took 4.5 to 5.2 s and now 4.5 to 4.6 s, from the page cache.
  Reading a committed S3 output took 1.5 to 2.1 s and now 1.9 to 2.2 s. Such an input crosses the store's cap twice, so a job that the cap bounds reads it for twice as long.
  Each branch verifies its input anew: 20 branches that read one region each of a BAM file of 12.6 MB requested 274 MB.
- **Later:** [Workers took over](../unchanged-night.md) the leader's reads of large files.
- **Tests:** `VerifiedVersionsTest`, `CommitVerificationTest.rebuildsPartThatIsDamagedAtTheSameLengthAndTime`, `DamagedOutputTest`

## The exception: a job's own S3 parts

The store has verified their checksums at the upload, and they rest on its durability until the commit. Any second pass over them crosses the store's cap, whoever makes it. The limit for that was 2% of the main job.

| Job | Output | Second pass | Share of the wall time |
| --- | --- | --- | --- |
| Weighted pipeline on 100 machines, read by the leader of 0.4.0 ([measured](../output-commit.md#verification-on-the-workers)) | 2.9 GB | 39 s | 10% of 389 s |
| The same, read by workers at the cap (computed) | 2.9 GB | 17 s | 5.6% of 303 s |
| Weighted pipeline at full size, at 2 GB/s (computed from its profile) | 1,010 GB | 505 s | 4.7% of a bad night of 3 h |
| Nightly pipeline at full size (the same) | 976 GB | 488 s | 4.5% |
| The simulator's default chain (computed) | 300 GB | 150 s | 1.4% |

Both reference jobs exceed the limit. Damage to such a part is published, and then fails `get`, `export` and any job that reads it.
