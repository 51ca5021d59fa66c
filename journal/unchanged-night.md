# An unchanged night, and the end of a night of samples

## The problem

On 200 machines, release 0.5.0 took 178 s for a night with 1,599 hits, and 175 s for the first. In a first night with a cache, nothing ran for 26 s after the last branch, and the commit took 11 s.
[An earlier fix](bugs/dependencies-are-confirmed-too-early.md) had shortened the check of dependencies. The store's request log of a smaller night showed what remained:

- The commit read each of 1,600 file lists six times, with a HEAD and a GET, 16 at a time. That was 19,200 of 35,600 requests.
- Each copy took four requests, also that of a list of 30 bytes, and began only after the last stage.
- Eight threads saved the branches, each with about 20 requests in sequence, and the cohort waited for them.
- Between the store's shards and in directories, every byte passed through the leader two or three times.

## The changes

| Change | Why it is safe |
| --- | --- |
| A job's lists are read once, by their digest, with one request | The listing before the manifest's PUT still compares each list's version. |
| The commit lists twice instead of three times, by the first digit of the object ids, 16 prefixes at a time. No listing has the segments, and their cleanup holds one page. | A verified copy returns its version. |
| 64 copies at a time, within 1 GiB. A file up to 256 KiB is read, compared and written. 32 branches are saved at a time. | |
| A checkpoint of up to 16 MiB enters the cache with one `CopyObject`. A dependency record enters it once per job. | Their readers verify them. |
| Workers read and copy the large files that no server copies with a checksum. A copy between two stores is not read back from S3. | Only a worker's success for the leader's version counts. After an error or a timeout, two more workers try, and then the leader. |
| The files of hits are copied once their dependencies are confirmed, during the spot check and the cohort | On S3 a copy is compared then, and rests until the commit like an uploaded part. In a directory it is read at the commit. |
| The cohort waits for the branches' checkpoints, not for their copies | A checkpoint is not released during its copy. |
| A check asks one worker per missing environment, so it takes two rounds instead of eight on 200 machines | The same workers confirm the same records. |
| A stage with over four new records gets their union in its entry | One worker must confirm more. Records that disagree stay apart. |

## Measurements

All are measured on one shared machine with 32 cores, at load averages of 90 to 220, with three workers of two slots and 20 ms per request. The job stands in for the sequencing example:
1,600 branches each run `cat`, write a file of 300 kB and give a gathered dataset. Each worker has a variable of its own. The builds alternated, and all outputs had one digest.

| Build | First night, s | Of these, after the last branch | Requests | Unchanged night, s | Of these, after the cohort | Requests | The leader's CPU-s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c0b59a52 | 128, 148, 130 | 84, 90, 86 | 54,800 | 49.7, 54.4, 48.5 | 47, 51, 46 | 35,700 | 43 to 47 |
| 9b31f726: fewer and concurrent requests, and workers' transfers | 61, 44, 47 | 2.6, 2.2, 3.6 | 20,800 | 10.7, 10.9, 12.2 | 7.6, 7.2, 8.7 | 14,600 | 25 to 29 |
| All changes | 73, 44, 47 | 3.5, 2.2, 2.9 | 19,200 | 13.5, 7.6, 8.8 | 5.1, 3.4, 4.3 | 14,600 | 23 to 26 |

Submissions took another 7 to 20 s with each build, and the leader's CPU time includes them. The first step has nearly all of the gain, and its parts were not timed separately.
Copying early gains the 3 to 4 s of this job's spot check and cohort. Not waiting for the saves gains nothing here, since they now keep up; it matters when the store's cap holds them back, which was not timed.

With 200 files of 3 MB, once each:

| Store and output | Bytes that the leader read, first and unchanged night | Wall seconds |
| --- | --- | --- |
| Three shards | 1,256 and 1,447 MB, now 4 and 1 MB | 37.1 and 13.5, now 15.2 and 4.5 |
| A directory output | 1,843 and 1,223 MB, now 3 and 1 MB | 23.5 and 7.5, now 15.7 and 4.2 |

At the real counts (1,600 samples, 601,600 gathered partitions, two workers, once each at load averages over 110), the unchanged night's commit took 81 s before and 3.7 s after, and the first night's 14 s and 2.8 s.
The cohort started 44 s after the submission began, of which the submission took 34 s. Before, those were 24 s and 22 s. Other changes lie between the two runs, and the difference was not examined.

800 processes with a scratch file each left 800 records in the cache, and now 100, one per branch. Their check took 1.2 s, and now 0.2 s.

## Rejected

| Option | Why not |
| --- | --- |
| A manifest that points into the cache | It copies nothing, but the expiry of an entry would damage a published output. |
| Choosing a shard by the file's name, so that each copy stays on its server | That improves only the stand-in store. |
| Verification as tasks of the scheduler | It needs leases and records for work that any process may repeat. |
| Confirming the environment and the files on different workers | A fleet with the old variable on one machine and the old tool on another would get a hit that none of them could compute. |
| Ignoring a variable that differs between the workers of one job | A command reads it without a system call, so a third value can still change its result. |

## What still stands in the way

- **A variable that names a machine still multiplies the records:** 24 for 8 workers, with 45 reads. Only the worker with that value may confirm them, so a shared record of the files would save two thirds of the first worker's reads, and no worker's check. Once that machine is gone, its entries miss.
- **The leader sends about eight requests per hit,** at about 1.5 ms of CPU time each on a new JVM. With one core, 1,600 hits need over 20 s. Workers could copy whole entries.
- **A restore takes a HEAD and a GET per gathered partition,** and the cohort reads 600,000 of those at the real counts. One object per entry would remove that.
- **The spot check precedes the cohort.** With real samples it takes as long as one branch.
- After a change of the leader, workers read the early copies again. A worker can be asked for a file in a directory that it has written, and then reads its own page cache.
