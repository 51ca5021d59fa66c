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
