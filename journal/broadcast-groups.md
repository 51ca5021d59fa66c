# Broadcast groups

## Problem

On 400 machines without faults, release 0.4.0 spent 17 s in fetches after the first stage. About 12 s of them were the starts of the six stages with a broadcast
of 5 to 32 MB, in 36 to 76 files (measured). Stage 12 waited for 4.6 s, where a stage that read two thirds as many bytes without a broadcast waited for 0.5 s. A few holders
had 140 to 573 slow requests each, and a new JVM needed 3 to 5 s for one broadcast.

Bytes do not explain that, since each file already had a tree of readers. But every reader first asked every holder, and was then sent to a random earlier reader. A holder
thus accepted up to 400 connections, and a reader opened two per file. That cause is inferred from the counts; no profile confirmed it.

## Options

| Option | Verdict |
| --- | --- |
| One tree for the whole broadcast | One connection per reader, but inner nodes send four times the broadcast, over four levels. For 21 MB that is no faster (computed). |
| Fetching during earlier stages | Three of the six broadcasts are complete only just before their consumer starts. |
| Striping the stage | Its files have one bucket, and every reader needs all columns. |
| **Groups of √workers readers** | Each member reads its share of the files from the holders, and the rest from the other members. Every worker sends the broadcast once. A group is a column of the grid, whose connections exist. |

The leader names a reader's relays in the message with its lease, so no worker waits for one that has no lease. A later reader gets only earlier members, and no new JVM is a relay while an older one can be.
A relay that is lost, or lacks the file for 0.3 s, costs one read from the holder. A broadcast of few large files keeps the holders' trees alone.

## Results

Simulated on 400 workers, as wall seconds of fetching:

| Night | Without groups | With |
| --- | --- | --- |
| No faults | 14.3 | 10.1 |
| `steady` at S = 39, seeds 1 and 2 | 16.0, 19.0 | 12.5, 17.6 |

Without faults, the job's time fell by the same 4 s. With faults, the tails' noise hides it.

Measured on 400 machines without faults, one run each, as seconds of fetching:

| Stage | 12 | 26 | 38 | 46 | 55 |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 4.6 | 1.2 | 2.0 | 1.1 | 0.9 |
| With groups (3b3989e0) | 7.3 | 0.3 | 0.4 | 0.4 | 0.5 |

**Blaming stage 12's wait on its broadcast was wrong.** One of its shuffle inputs [was not striped](busy-workers.md#a-stage-without-a-grid).
