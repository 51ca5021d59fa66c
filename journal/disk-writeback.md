# Partitions that need not reach the disk

## Problem

`spotline run` of the nightly pipeline at `large` on 8 × 3 had taken 50 s on a disk and 22 s on tmpfs. All figures are measured, on a quiet VM with 32 vCPUs, 125 GB of memory and
ext4 with `discard` on a disk that writes 1.6 GB/s. The 50 s did not recur there; that VM's disk was probably slower.

| dd175781 | Command, s | Job, s | Copied, GB | Checkpoints, GB | Written to the disk, GB |
| --- | --- | --- | --- | --- | --- |
| Disk | 41.6, 31.5, 35.2 | 31.1, 22.4, 23.1 | 14, 10, 16 | 3.6, 3.8, 0.2 | 32, 29, 36 |
| tmpfs | 29.6, 26.6 | 24.4, 21.6 | 13, 13 | 8.1, 8.0 | 0 |
| Disk, `--policy lineage` | 29.2 | 20.5 | 0 | 0 | 17 |

Workers never call fsync on a partition. But Linux starts to write once a tenth of the memory is dirty, which took 6 s, and throttles writers at a fifth.
Samples of blocked threads showed the rest: checkpoints' fsyncs queued behind that writeback, and each `unlink` of a written file waited for its discard, which made the cleanup last up to 8 s.

Two things kept the pages alive. The protection model assumes one burst per job, however short, so it copied onto the disk that holds the originals. And a consumed stage stays until a checkpoint covers it,
although at most a third of the job's partition bytes are in use at a time.

## Options

| Option | Verdict |
| --- | --- |
| Partitions in tmpfs or `memfd`, up to a budget | Not built. tmpfs took more kernel time than ext4 (116 and 123 s against 91 and 109 s), and its pages cannot be reclaimed. |
| `lineage` as the default of `run` | Halves the writes. |
| **The policy `none`: `lineage`, and a stage is deleted once it has been read** | Chosen for a temporary cluster without a trace or a state directory. |

There, only the loss of a worker's supervisor loses files, because a new JVM adopts those of a crashed one. Such a loss repeats the deleted stages once. Stages with over 100 s of work per GB,
branches and nondeterministic stages are kept.

A crashed JVM causes rebuilds too, because the leader cannot tell it from a lost worker until its successor registers. The other workers, whose tasks wait for its files, start again from the source, and stop at the adoption.
With the `small` pipeline on 4 × 1, two kills gave 147 and 313 rebuilt partitions, in 2.8 and 5.8 slot-seconds, and the right output (measured). In the second, the JVM was absent for 2.4 s, which would have idled 7 slot-seconds anyway.
Waiting instead would delay every real loss. The remaining cost is that the job deletes no stage after its first rebuild. `UnprotectedJobIT` has both faults.

## Result

Three alternating runs, with equal digests:

| | Command, s | Job, s | Kernel CPU, s | Written to the disk, GB |
| --- | --- | --- | --- | --- |
| dd175781 | 40.2, 36.6, 34.3 | 29.4, 24.0, 21.7 | 304, 112, 95 | 39, 37, 34 |
| 1573214a | 27.3, 25.3, 25.5 | 22.2, 20.8, 20.7 | 63, 61, 61 | 0.37, which is the output |

## Open

A job on a persistent cluster still has `adaptive`, because its workers can be revoked. So does the first job on `cluster up`, with the copies above. A job whose stages in use exceed a tenth of the memory is written back under any policy.
