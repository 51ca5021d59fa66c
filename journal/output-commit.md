# Output commit and the S3 client

## Problem

All outputs of a job must appear at once, with exactly one attempt per partition. The leader can be paused at any instruction
and resume after another leader has finished the job, and the store cannot fence it. S3 has no rename.

## Publication

These options were compared by reasoning; only the chosen ones were built.

| option | verdict |
| --- | --- |
| S3: copy parts to their final names, then write a marker | Partial output is visible, and 300 GB pass through the store's cap again. |
| S3: complete pending multipart uploads at commit | One request per file, so not atomic. |
| S3: write a placeholder, check the parts, replace it with `If-Match` | Closes the gap below on AWS, but MinIO accepts `If-Match` on an absent key, and the manifest's presence would no longer mean "complete". |
| **S3: one conditional PUT of a manifest** | Chosen. Costs other tools one indirection; `get` and globs hide it. |
| Directory: rename parts into one shared staging directory | Two leaders take files from each other, and one can rename a half-filled directory. |
| **Directory: hard links into a private staging directory, then one rename** | Chosen. Attempts stay intact until cleanup. |

The hard case is a former leader that resumes after the job has completed **and a user has deleted the output**, because then
the atomic step succeeds again.

- In a directory, cleanup could have half deleted that leader's staging directory. So cleanup first deletes the attempts, then renames each
  staging directory before it deletes that, and staging never creates a directory after its start. The stale rename finds no source.
- On S3, the stale PUT creates a manifest whose parts are gone. The leader checks the parts again after its PUT and withdraws the
  manifest with a conditional DELETE. Two gaps remain: the manifest is visible between those steps (readers refuse it, because
  they check every part), and on a server that ignores `If-Match` on DELETE, a second pause just before the DELETE could remove a
  later job's manifest. The same check withdraws the manifest if a user has deleted only some parts during the pause.
- If the former leader died before withdrawing it, that manifest at first blocked the path, and failed a later job that was already
  running. A manifest of which no part exists holds no data, so it now counts as absent. Refusing the stale PUT itself would need a
  multipart manifest whose upload the next leader aborts. That was not built: it adds three requests to every commit, and depends on
  `If-None-Match` at CompleteMultipartUpload, which has not been verified on other S3 servers.

Cleanup first kept what the manifest listed. That lost data: a user who moved the output in key order moved the manifest first, and
the next pass deleted the remaining parts. It also deleted the manifest of a user who moved the parts first. Cleanup now keeps what
the replicated commit record lists, whatever the job's outcome, and never deletes a manifest.

The check after the PUT also failed the job of a current leader, if a user moved a part as soon as the manifest existed. Withdrawing
only a manifest without any part would have left a stale one over a half-deleted output. Instead, a leader that finds a part absent asks
its quorum: if it still leads and the job has not ended, no other leader can have completed the job, so the PUT was not stale.

`ObjectStoreContract` pauses a leader before each of its store calls in turn, for three histories (published; then deleted; then
replaced by another job), on a directory, the stand-in and MinIO. Pauses between the file system calls inside staging are covered
only by a race of six leaders.

## Verification on the workers

Release 0.6.0 [restricts this trust](bugs/damage-behind-unchanged-etag.md) to a job's own S3 parts, and [has workers read](unchanged-night.md) what must be read.

The leader of 0.4.0 read the whole output before each commit, and again after a failover. That took 39 of the 389 s of the
[weighted pipeline](weighted-nightly.md) on 100 machines, and more workers did not shorten it.

A worker now reports a hash of the ETag, length and digest of what it has verified, summed over the files that a part lists. That is
8 bytes per partition in the replicated metadata, so a new leader reads nothing either. The leader computes the same hash from one
listing, and reads the files of a part only if it differs or is absent. The XXH3 comes from the same read of the local file as the
CRC32C that S3 checks, so a confirmed checksum ties the stored bytes to the task's digest.

Rejected: a receipt object per part, which doubles the requests; and S3's full-object checksums, which MinIO does not keep for copied parts.
The cost is that damage which leaves the ETag and length unchanged, between the upload and the commit, is now published.

Nothing ran on AWS.

### Copies and assembled files

| Bytes | Crossings of the cap before | Now | How |
| --- | --- | --- | --- |
| A large named file | 4: the segment, its check, the copy, the read-back | 2 | HeadObject returns the segment's stored CRC-32C, and the copy names that ETag. Without a stored checksum, that version is read. |
| A reused part, an exported file | 2, one through the leader | 1 | The store copies a version that was verified, with `If-Match`. The commit record and the cache entry get the copy's version digest. |
| A named file as a later job's input | 2 | 1 | The manifest has each file's version digest, if the listing matches the sum that the worker reported. |

This trusts the store to copy correctly, as it is trusted to keep what it acknowledged. An export of 0.4.0 also found damage behind an unchanged ETag.
Checksums of copied parts would prove more, but MinIO computes none. A copy between two endpoints or into a directory passes through the leader, and is still read.

An input in a directory is still read twice, on purpose. No file system call confirms a checksum, so an unchanged inode, size and time would miss exactly
the damage that the digest is for. Verifying while parsing would need digests of ranges, which manifests lack.

### From the last upload to the manifest

Measured on a local cluster with 30 ms per request and a load average of 180 on 32 cores. The job writes `range(1024)` as text once or eight times. Its parts
have 30 kB, not the 30 MB of the 31 GB job, but the request log shows no read of a part, also after the failover.

| Files | Leader | Seconds, with four listings before the manifest | With two |
| --- | --- | --- | --- |
| 1,024 | stays; the cluster's first job | 3.2 | 1.8 |
| 1,024 | stays | 2.0, 1.7, 1.9 | 1.2, 1.2, 1.1 |
| 8,192 | stays | 5.1 | 3.0 |
| 1,024 | killed 0.1 s after the last upload | 4.4, 5.6, 4.6 | 3.2, 3.5, 4.4 |

A listing takes one sequential request per 1,000 files. The two that remain precede the decision and the PUT. The listing after the PUT, described above, is now made only if no quorum confirms the leader.
With all five listings, the real job of 31 GB on 100 machines and 17 shards took 3.9 s from its last task to its end.

## Timeouts

A blocking socket has no write timeout and ignores interrupts on platform threads, so an upload to a stopped store would block
forever. Each attempt runs on a virtual thread, whose interruption closes the socket, and the caller watches its progress. A fixed
timeout cannot tell a dead store from a throttled one: at 10 KB/s per upload, the socket buffers alone take minutes to drain. A
silent upload therefore sends a HEAD, and keeps waiting while that is answered, [from its second attempt](bugs/lost-put-reply-blocks-cluster.md).

## CPU per GB

Measured on loopback with two streams of 50 MB objects, client and stand-in in separate processes, on a 32-core VM with a load
average near 18. Ranges cover three warm rounds, which alternate with the SDK's defaults. Figures are CPU-seconds per GB.

| PUT | client | server |
| --- | --- | --- |
| SDK defaults (aws-chunked, SHA-256 and CRC32) | 3.7 to 4.2 | 3.6 to 4.2 |
| plain body with a CRC32C header, unsigned payload | 3.0 to 3.1 | 3.3 to 4.4 |
| also 128 KiB socket writes | 1.6 | 1.7 to 2.1 |

| GET | client | server |
| --- | --- | --- |
| SDK stream on the caller's thread (not interruptible) | 0.4 to 0.7 | 0.5 to 0.9 |
| a virtual thread per 256 KiB | 1.3 to 1.4 | 0.7 to 0.8 |
| a virtual thread per 1 MiB | 0.9 to 1.2 | 0.6 to 1.0 |

Wrong guess: that hashing dominated uploads. Removing it gained a quarter at the client; the larger cost was the SDK's 4 KiB copy
loop, which wakes both processes every 8 KiB. Interruptible reads still cost about 0.5 CPU-seconds per GB, against 1 to 2.5 for
inflating a GB. That was accepted, because otherwise a cancelled task holds its slot until the store sends a byte.

## Cap accuracy

Measured in one run of about 4 s per cell, with 16 equal requests (200 at 20 MB/s).

| cap, MB/s | 1 | 20 | 500 | 3,000 |
| --- | --- | --- | --- | --- |
| GET | 0.99 | 20.05 | 501 | 3,002 |
| PUT, including fsync | 0.99 | 19.84 | 480 | not run |
