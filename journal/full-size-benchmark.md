# The benchmark of the night's counts

All figures are measured, from one run each, on a 32-core VM that other work kept at a load of 35 to 210. So wall times vary by a factor of two, and the comparisons below are not alternated.
[scale.md](../docs/reference/scale.md#the-nights-counts-measured) has the final table, and the [benchmark's page](../benchmarks/full-size/README.md) the commands and which counts are real.

## Problem

No run had been larger than 144 GB. The plan's size, the leader's heap and the failover time depend on counts, which one machine can reach without the bytes.

## Options

| Option | Result |
| --- | --- |
| The examples themselves on sparse files | Only the submission works, and is the case `submission`. A gzip split needs 16 MiB of real input. |
| The sequencing example on 1,600 samples of 300 pairs | Run once by hand, with the real tools: 580 s on 3 slots, 3,200 files and a VCF with 1,600 samples. Its stages have one task per sample, so it reaches no count but that of the branches. |
| **Stand-ins whose format emits rows without reading** | Chosen. Files named `.gz` get the real split counts, and narrow stages keep those counts. |
| Real reader counts for shuffles | Not built. 400 readers in a branch need 84 GB per stage. Editing the submitted graph would bypass the client, and 1.3 billion slices exceed one machine. |

## Runs at 1,600 samples

`sequencing` ran with `--process-divisor 125 --part-divisor 100`: 11,000 processes, and 12,802 files.

| `sequencing` | 776253fb, 2 × 4 slots | 51614bb8, 2 × 12 slots, with a worker's loss |
| --- | --- | --- |
| Wall time | 1,719 s | 1,206 s |
| CPU time: coordinators, workers, store | 4,109, 4,066, 1,862 s | 1,885, 4,629, 856 s |
| Live heap at 10%, 40%, 70%, 90% and the cohort | 179, 275, 391, 510, 544 MB | 179, 279, 407, 508, 533 MB |
| 1,000 further tasks after the kill at 25%, the loss of the disks, and the kill at 95% | 3.7, 20, 11.1 s | 3.8, 16, 5.0 s |
| Commit; that of the unchanged night | 14 s; 81 s | 2.8 s; 3.7 s |
| Unchanged night: submission, start of the cohort, wall time | 22, 24, 391 s | 34, 44, 273 s |

The second run's 16 s for the loss of the disks is this figure, because the benchmark then missed the first lease. A histogram of its leader at 27% added one full collection of 0.2 s.

| `nightly` | Wall time | Notes |
| --- | --- | --- |
| Before any worker was replaced, main after 7bb170aa | About 430 s | Progress 2.1 s after the first kill, and 3.7 s after the last |
| 51614bb8, with a worker's loss | Stopped | [The surviving worker stopped itself](bugs/rebuilds-block-the-readers-worker.md). At 160 samples it missed a change of leader, which delayed the first lease to 5.7 s. |
| 1856fa87 with that fix | 811 s | 228,911 partitions were rebuilt. |

## Where the time goes

Profiles of `sequencing` at 160 samples and at 35% of 1,600, before 51614bb8:

- **The scheduler is not the limit.** It takes about 30 µs per task, and the real night has 500 tasks per second. A lookup of a management bean in each pass was 13% of that, and is gone.
- **Store requests were 45% of the leader's CPU time:** four for each copy into the cache. Fewer requests halved the coordinators' time in the table above, with other changes.
  A sixth of a request's time is the SDK's search for an XML parser, which it repeats on each virtual thread. That is not fixed.
- **A worker takes 0.3 to 0.7 ms per task,** and no method has over 4%. A real task takes seconds, so nothing was changed. The slots wait for leases 70% of the time, which is why the final runs have 24 slots.
- **`nightly` spends three quarters of its time in its 31 readers per shuffle.** A worker here holds 12,800 files with an index of 256 KiB each, and its cache holds 500 of them. A real worker has 32 files per copy, and room for 4,000. So this is the benchmark's cost, and was left.
- On ext4 without a journal, creating files took 40% of a worker's time, in the kernel's search for an inode that was not recently deleted. The runs use tmpfs.

## Wrong guesses

- The first measure of a failover waited for 1,000 further tasks. On a cold and overloaded leader that takes up to 5 s more than the first lease, so the benchmark now reports both.
- The start of the gather stage seemed to say when an unchanged night's cohort runs. Its tasks then wait for their inputs, so `gather_end_seconds` was added.
- The first version lost no worker, because the targets name only coordinators. That fault found the only new failure.

## What still stands in the way

- **The heap grows 3.4-fold from 160 to 1,600 samples,** against a target of 3. At 27%, a histogram had 209,000 `Partition` and `Task` objects (40 MB), mostly of gathered partitions that wait for the cohort, and 46 MB of byte arrays. Both grow with the finished branches.
- **The unchanged night's cohort started after 44 s** at a load of 110 to 180, and after 24 s in the earlier run. The submission is most of both. It pins and probes 12,800 files, and was not profiled.
- **The cohort reads one object per gathered partition:** 601,600 requests, at about 2 ms of CPU time each in the worker and the store together. Two workers need 250 s for that.
- `export` takes 4 to 12 ms per small file here.
- No run at 1,600 samples had the real numbers of processes or of stored segments. The largest with the real processes had 4 samples, and with 376 parts per sample, 40.
