# Side files

In 0.4.0 a side file's bytes were a broadcast partition. Each worker held them twice, each process ended with a checksum of all of them, and a directory was not possible.

## Design

- The source stage emits only a digest of the content. The files are pinned inputs, so the store is their lineage and they need no copy or checkpoint.
- A worker keeps one copy per set of files, and fetches it in chunks from the workers that `SideFileTracker` names. Only the oldest member reads the store.
- A working directory gets hard links. Permissions do not stop root, so inotify and the modification time detect a write. The writer's task fails, and the copy is discarded.

| Rejected | Why |
| --- | --- |
| A relay tree for the partitions | It keeps the second copy and the decoding, and a lost inner node stalls its subtree. |
| Symbolic links, with the change time as the check | Python resolves a script's link, and then writes `__pycache__` into the shared tree. |
| Hard links, with the change time as the check | Each new link changes that time, which races with the check of another command. |
| A read-only mount | Every command would need namespaces, which a default container forbids. |

## Measurements

`measure_side_files.py`, scaled down to 256 MiB over links of 100 Mbit/s, on a machine that other work shared.

| Case | Seconds | Reads from the store |
| --- | --- | --- |
| One worker | 22.2 to 22.4 | 1.001 |
| 48 workers | 53.9, 86.7, 87.6 | 1.001 |
| 24 of them replaced | 23.7 to 25.6 | 0 |
| 100 short commands beside 1 MiB | 1.62, 2.00, 2.51 | |
| The same beside 256 MiB | 1.66, 1.97, 2.62 | |

In the two slow runs of 48 workers, the leader had quarantined the worker that reads the store, for broken links.

## False reports of broken links

A full link loses packets, so a response is sometimes silent for a retransmission timeout. The reader then repeated its request through a forwarder, which answered first,
and reported the link as broken. Three such reports quarantine a worker. A chunk has other holders, and the download asks them after 3 s, so it is no longer repeated on another route.
Three runs then had no quarantine, and took 53.0, 57.9 and 74.4 s against 22.4 to 23.0 s for one worker, at load averages of 66, 112 and 204.

Those runs also downloaded the reference again for the short commands. The first guess was that the cache had expired. The worker had restarted instead:
the upload of a dependency record had started the JDK's thread for timeouts from a task, so it counted as a leak of every job with a command. A worker now starts that thread itself.

## Downloading during the source stage

On [48 machines](many-machines.md), 3 GB took 2.9 and 3.1 times the time for one, and the first guess blamed two slow machines. The larger cause showed with 6 local workers, which already took 2.1 times as long:
no task of the command is leased before the source stage has emitted its digest, and that stage is one whole download. The swarm started only afterwards.

While such a stage runs, the leader now tells each idle worker every second to download its files. No attempt uses that copy, so it is evicted first, and cancelled 10 s after the last order.
This applies from 32 MiB, outside branches, and only if the readers probably have a task for every worker: otherwise 800 workers could fetch a reference for two tasks.

Measured with `measure_side_files.py --mebibytes 64 --link-mbit 40`, from the submission to the command's start on the last of 48 workers, on a shared machine. The builds alternated, with one or two rounds per cluster.

| Build | One worker, s | 48 workers, s | Ratio | Load average | Reads from the store |
| --- | --- | --- | --- | --- | --- |
| Before (1856df2f) | 13.8, 13.8, 13.7 | 33.5, 34.7, 37.6 | 2.4, 2.5, 2.7 | 41, 50, 78 | 1.001 |
| After | 14.0, 14.4, 14.2 | 23.6, 33.3, 27.7 | 1.7, 2.3, 1.9 | 108, 223, 137 | 1.001 |

Eight workers took 1.24 times the time for one (128 MiB, one run). 100 short commands took 7.0 and 6.8 s beside 1 MiB, and 6.8 and 7.7 s beside the reference.

| Not built | Why |
| --- | --- |
| Orders to busy workers too | They would compete with running tasks for the disk and the link. A fleet that is busy during the source stage therefore gains nothing. |
| Leasing the command's tasks before the digest exists | The scheduler assumes everywhere that a leased task's broadcast inputs are complete. |
| A worker that is behind offers no chunks | It might help a slow machine, but processes with equal links cannot show that. |
