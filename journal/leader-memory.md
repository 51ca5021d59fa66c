# The leader's memory in a night of branches

## Problem

A night has 1,600 branches, 7 million tasks and about 650,000 gathered partitions. Independent testers (models) of limits and of the full size found that the leader kept about 400 bytes for every finished task,
that a late failover stopped all scheduling for 20 to 23 s, and that adopting 1,599 hits cost an overloaded leader its term.

`benchmarks/MeasureLeaderMemory.java` runs the real scheduler and the real replicated state in one process, with 100 scripted workers. It reproduced both figures: 2.2 GB, and a takeover of 24 s.
All figures are measured on a shared 32-core VM at load averages of 45 to 150, once each unless several are listed. Heap sizes repeat within a few MB; wall times do not.

## Design

| Part | Rule |
| --- | --- |
| Unloaded stage | `StageLoader` replaces the partitions of a branch's completed stage by a list that creates them from the completion record when one is read. A forgotten reader therefore costs memory, and never a wrong result. |
| Completion record | The replicated state keeps it encoded, at 20 bytes per task instead of over 40, and the scheduler refers to the same bytes. |
| Limit | `BranchUnloader` acts only above 100,000 loaded partitions of ended branches, oldest first, so smaller jobs run as before. It deletes the files that only a rebuild would read, which also bounds the workers' memory and registrations. |
| Protection | Without those files, each loss of a gathered partition repeats its whole branch, so `lineage` might never finish. A job that has had a rebuild therefore saves the gathered stages first. Above 400,000 partitions no branch waits for that. |
| Rebuilds | Lost branches are loaded up to 200,000 partitions, and beyond that only for an idle slot. |
| Hits | A stand-in is loaded when fewer than 4,096 restores wait, and a gathering task demands nothing before its hits are loaded. Saved gathered stages that have been read are unloaded again. |
| Takeover | The replay creates no partition of a branch. Lineage decides nothing about branches until the workers have registered, because every file seems lost until then. The files of completed branches are adopted in batches after the first leases. |
| Snapshots | A state of over 8 MiB gets a snapshot once the log has half of its size, and a full decision entry after one delta per 32 KiB, at most 1,024. A takeover's own entry is a delta. |

## Each change, at 1,600 samples

The live heap is that at the cohort's first lease. It includes about 30 MB of the benchmark's JVM, and about 45 MB of cache entries that only the benchmark keeps.

| Build | First night, MB | Takeover, s | Unchanged night, MB at its start and end |
| --- | ---: | ---: | ---: |
| c0b59a52 | 2,184 | 24.0 | 227, 278 |
| Unloaded stages, packed records, postponed lineage | 876 | 2.7 | 244, 296 |
| Empty hash tables of completed stages freed; hits loaded gradually | 776 | 3.6, 2.4 | 84, 115 |
| A worker's stale entries dropped at an eighth of its list instead of a half | 571 | 2.2 | 84, 110 |
| The last build, with the batches, at a load average of about 150 | 590 | 3.0 | 103, 130 |
| 160 samples, c0b59a52 | 303 | 2.4, 2.9 | 53, 56 |
| 160 samples, the last build | 149 | 1.6 | 43, 57 |

**In this benchmark the first night's heap grows 4.0 times from 160 to 1,600 samples, against 7.2 before and a target of 3.** The unchanged night's grows 2.3 times, against 5.0.
The third and fourth rows ran precompiled, and the others from source, whose compiler keeps about 20 MB. So the hash tables account for about 80 MB of the first night, and the hits for 140 MB or more of the unchanged one.
In a new JVM, at 97% of the night, the replay takes 1.2 to 1.6 CPU-s. The first pass took 1.2 to 1.5 CPU-s, and 0.7 with the batches.
After the loss of all workers under `lineage`, 320 samples were rebuilt with at most 286 MB in three samples of the heap.

The schedule of snapshots and full entries was not measured by itself. By count, a state of 143 MB is now written an eighth as often to the store.

## On real processes

`benchmarks/full-size/measure_nights.py sequencing`, with three coordinators of 4 GB and two workers, on builds that lacked the gradual hits, the stale entries' removal and the batches:

| | 160 samples | 1,600 samples |
| --- | ---: | ---: |
| Wall time, with two kills and a loss of all disks | 208 s | 1,719 s |
| Live heap at 90% of the tasks | 151 MB | 510 MB |
| Late kill until the last registration | 2.0 s | 3.9 s |
| Late kill until 1,000 further tasks have ended | 6.5 s | 11.1 s |
| Longest pause of a collection | 77 ms | 172 ms |
| Unchanged night until its cohort starts | 6.9 s | 23.7 s |

That run led to the batches, and to two smaller changes. An uploaded file of a saved stage is registered as a row of 10 bytes, not with its whole description.
And a leader kept the list of the records that it had inherited for its whole tenure, and so a night's state after the job had ended.

At 51614bb8, which has the batches and the rows, a new leader leased its first task 2.1 s after the early kill and **3.3 s** after the late one (1.6 s with 160 samples).
The live heap at 90% was 508 MB against 155 MB: **3.3 times, so the target of 3 is missed**. Dropping stale entries sooner gained nothing there; the reason was not examined.

## Options

| Option | Why not |
| --- | --- |
| Keep the holders of intermediate files in arrays | Every loss, drain, eviction and inventory would need a second path, and the workers would still hold and register 7 million files. |
| Move the records of ended branches to the store | A rebuild would depend on a further object, and the scheduler on asynchronous reads. It would save 143 MB. |
| Keep only the digests of intermediate stages | It would save 85 MB, but a rebuild would lack the times and sizes on which speculation and the disk budgets rely. |
| Delete the workers' copies of saved gathered stages until the cohort starts | The cohort would begin with restores of over a terabyte. Restoring them earlier gives the same peak. |
| Followers that keep a scheduler up to date | It would remove the replay, but superseded records, such as lists of store copies, would need to be undone. |

## Wrong guesses

- The first version still loaded every stage at the commit, through the sum of side outputs: 1,774 MB. A stack trace at each load found it.
- The heap grew faster than the samples, and a backlog of checkpoints was suspected. A histogram showed 1.8 million partitions instead of 740,000: `HeldPartitions` kept removed ones until they were half of a list.

## What still grows

Each ended branch of 4,400 tasks keeps about 260 kB: 90 for its completion records, 100 for its gathered partitions, which are files on workers, and 70 for its 19 stages and their records.
So the heap is not independent of the ended branches. A takeover still decodes every completion record, which is two fifths of the replay.
