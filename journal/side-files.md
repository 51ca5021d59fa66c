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
