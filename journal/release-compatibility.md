# Compatibility between releases

## Problem

Stored data of 0.1.0 must open in every later release, and its unfinished jobs must give the same bytes, while layouts and formats
change. No test read anything that an earlier build had written. No protocol had a version, so workers of two releases could share a job.

## Fixtures

`system-tests/src/test/resources/releases/` holds the disks of a killed cluster of each release (372 KB for 0.1.0, 540 KB for 0.2.0),
and their generator.

| Obstacle | Rejected | Chosen |
| --- | --- | --- |
| The Raft storage fixes the coordinator's address | A fixed loopback port, which parallel tests would share; rewriting Ratis's files | A host name that a hosts file maps to a random loopback address |
| An ETag of `spotline store` contains the inode number | MinIO, whose ETags are reproducible, because the test would be skipped without it | One test never reads the input again. The other replaces the ETag in the decision log. |
| A stage must have digests but no checkpoint | A gate in the job with later uploads held. It timed out, because `checkpoint-all` starts no consumer of an unsaved stage. | The store holds one stage's uploads, which stops the job there |

There are two stopped jobs, because a late stop records more digests, and an early one leaves more layouts for the new build to choose.
With `MIN_TASK_BYTES` halved, both tests that finish the jobs fail.

### Release 0.2.0

Commit `9a20082`. Its job extends that of 0.1.0, and stops four times:

| Stopped at | A later build must | Covers |
| --- | --- | --- |
| The join's right side | choose all further layouts, and give the same output | Combiners that flush on their key count, bypass their table, and flush on their input size. The last bit of each floating-point sum reaches the output. |
| The shuffle of a lookup table | read a bit-packed checkpoint | The one new block encoding. The others are in the fixtures of 0.1.0. |
| The responses of the second lookup | read saved requests, responses and a combiner's output | Partitioned lookups, and the unused stages of a broadcast one |
| The second slow stage | rebuild 30 stages with their recorded digests | Digests that 0.2.0 recorded for tasks that it divided by key and by ordinal |

No job stops right after the large combiner: its checkpoint has 5.6 MB of floating-point values, which do not compress. Pieces are
never stored in a checkpoint, so a divided stage leaves only digests.

## Protocol version

One constant is both the protocol version and the coordinators' stored format version. With separate numbers, a 0.1.0 coordinator
could win an election and continue a 0.2.0 job with 0.1.0 workers. The price is that a change of version needs a restart of all
coordinators, and allows no downgrade.

The version of a submission is a field of its body, not a header: a 0.1.0 leader ignores unknown headers, but refuses unknown fields.

## Release 0.4.0, and the end of legacy rules

Commit `3ec2dd6`. Its fixtures (903 KB) have the jobs of 0.3.0, and one whose checkpoint holds results of `Math`'s intrinsics.

Up to 0.4.0, an unfinished job kept the wrong records of its release, by rules in 43 files. Each further correction would have added one, and the
results of an intrinsic cannot be reproduced on another processor at all. Now such a job starts again.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which jobs | All of earlier releases: a night's checkpoints would be lost for nothing. The stages' operator names: `named` hides them. A call graph: reflection and service loaders escape it. | The constant pools of the whole jar, and the plan. A bundled library that calls `Math.log` costs a needless restart, never a wrong record. |
| Who decides | A worker, at load time: the leader could have accepted results by then | The leader, before its scheduler starts. It parses class files and loads none. |
| How | A new job: clients hold the id. A new plan: the leader runs no `define`. | One replicated record, which drops the records of all stages. The id, the plan, the pinned input and the accounting stay, so no reported time decreases. |
| How often | At each takeover: an unreadable jar would restart a job that had continued for hours | Once per release. The record is written for a continuing job too. |

A restarted job keeps its plan version, because workers must derive the submitted stages and fingerprint. So the rules for plans and layouts stay, and
only those for records are gone. A job with a decided commit computes nothing more, and is published.

Open: headers that `loadHeaders` pinned under 0.3.0 keep that release's line order. A job whose graph depends on a corrected record fails on its
fingerprint. A job of 0.2.0 that relied on literal TSV quotes or on `LC_ALL=C` gets today's rules.

The frozen jobs of 0.1.0 to 0.3.0 have a command, so they restart. To keep reading their checkpoints and digests, `FrozenReleaseIT` marks most of them as
upgraded in the decision log.

## Release 0.5.0

Commit `d591aa9`. Its fixtures (2.3 MB) have the jobs of 0.3.0, a token, a cache with three entries, a SELECT's result, and three jobs that stop at
their last upload: one with branches, one that took them from the cache, and a `COPY`. `FrozenBranchesIT` opens them.

0.5.0 could hold wrong records without any sign: a lookup table decoded from gzip bytes, a command's truncated output, a stale hit, or a wrongly excluded
branch. No stored record says whether that happened, so the plan decides: a job with such a source, a command, reuse or `--max-failed-branches` starts again.
0.4.0's commands had the same defect, so its frozen jobs now restart too, and the jobs with branches and the `COPY` cover continuing from the Raft storage instead.

A SQL job's jar has its generated code and its own copy of the SQL functions. It therefore finishes with the semantics of the release that compiled it, and a
restart would not correct it.
