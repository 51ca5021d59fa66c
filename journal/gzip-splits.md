# Splitting ordinary gzip files

## Problem

One task read a whole gzip file. A file of 358 MB with an expensive `map` ran on one slot of four, stored no progress, and was computed
twice: the count that precedes a division was due after 400 s per GB, a duplicate started after 120 s, and an attempt with a duplicate was never split.
The main job reads a thousand or more files of up to 50 GB.

## Options

Only the last was built. The other figures are estimates.

| Option | Why not |
| --- | --- |
| Divide the one task by ordinal, sooner | Each attempt inflates and parses from the start: 64 attempts read the file 32 times. |
| An index stage, then a stage that parses | The store delivers the file twice, or the workers' disks hold and copy all input. Nothing is parsed until the pass ends, 5 minutes for 50 GB. |
| One reader that publishes ranges as runs, to consumers that start early | Needs consumers of an incomplete stage, which the digests forbid, and moves every byte between workers. |
| Three static stages with speculative decoding | Every read gets conditional stages, since the client knows neither sizes nor codecs. A wrong guess needs a fourth. |
| **One source stage whose tasks pass the access point on** | |

## Design

The scan is one pass, but each task runs its own part of it, before it takes a slot. So no stage, edge or kind of file is new: a branch, a checkpoint and a
rebuild treat these tasks like those of a BGZF file. The stage's completion already precedes every consumer, which gives the rule about the checksum.

- **Access points are a cache.** Point k+1 is a function of point k and the data. The leader's order only saves work, and a task that misses
  a point computes it. They are in the store because the leader would hold 5 GB of windows for a night, and workers are lost.
- **A range ends at a symbol, not at a block.** zlib stops only at blocks, through a call that the JDK lacks, and one block can be the whole file. ISA-L
  and libdeflate export no position. `DeflateDecoder` is therefore our own.
- **A `RecordScanner` moves the end to a record's end,** so no scanner state is saved, and FASTQ and CSV guess nothing. If it meets malformed content,
  that range takes the rest of the file, and the parser reports the error with its line number.
- **Ranges are 16 MiB,** about 0.15 s of scanning against four store requests. One task per range would make a night's plan 76 MB, over its limit,
  so a file has 8·√ranges tasks: 436 for 50 GB.
- **The spool.** The scan, the parser, the count and each attempt of a division all read the range. From the store that would be 3 to 60 times its size.

| Inflater | Decompressed MB per CPU-second (measured, FASTQ at level 6, alternating, load 16) |
| --- | --- |
| zlib | 319, 389, 394, 394 |
| `DeflateDecoder` | 626, 621, 718, 654 |
| ISA-L 2.30 | 776, 936, 1,049, 1,047 |

The property tests found one bug: a decoder that resumed after a final block skipped to a byte boundary of an empty buffer.

`variants` wrote 211 variants of nine samples. Each gave the same records or the same error in gzip ranges of 7 bytes as in one plain file.

## Pairs

The scan counts the records of the first file's range, and stops the second file after as many. Two independent chains would need no such step, but
their ranges drift apart, and a task would read what another has scanned. A second thread scans the first 95% of the mate's expected range meanwhile.

## Speculative scans

The pass does not limit a night of a thousand files. But it made a cheap job on one file slower than in 0.4.0: 15.7 s against 12.3 s for 1 GB, since
our inflater has two thirds of ISA-L's speed and each range waits for a lease and for the store. Even with ISA-L and no waits, one pass could
gain only 1.5 times. So slots that would be idle scan ahead, as rapidgzip does, in two rounds through the leader:

1. A task finds a block near its start, and inflates its range from two artificial windows. The two results tell which bytes of the last window are
   copies, and of what. Given its first window, the task sends the last one on at once. This needs no second inner loop for 16-bit markers.
2. It scans its range from that window and from a guessed record start. If the true access point equals that guess, it adds the counts, combines
   the CRCs, and sends the next one on. Otherwise it scans again. So a wrong guess costs time only.

| Option | Why not |
| --- | --- |
| Lease every range at once | Triples the scan's CPU time where other files could have filled the slots. |
| Poll the store for the previous result | Thousands of waiting tasks would make 50 requests a second each. |
| Guess for pairs too | The mate's range is known only from the exact count. |

The first version read 1.24 times the file: the search for a block closed a request for the whole range after 512 KiB. With a bounded request it is 1.02.
