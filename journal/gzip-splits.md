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
| Lease every range at once | Doubles the scan's CPU time where other files could have filled the slots. |
| Poll the store for the previous result | Thousands of waiting tasks would make 50 requests a second each. |
| Guess for pairs too | The mate's range is known only from the exact count. |

The first version read 1.24 times the file: the search for a block closed a request for the whole range after 512 KiB. With a bounded request it is 1.02.

Two passes for the windows were the largest cost. After a few hundred KiB, a window of FASTQ has few distinct copies left, so each gets an unused byte value and one pass
continues: 118 to 146 ms per range, against 103 to 126 ms for one plain pass. Tried without a gain above the noise: half as many leases again for scans
that wait (12.9 to 15.2 s against 11.8 and 14.8 s), copying matches 32 bytes at a time, and one load less per match.

## Results

One gzip member of 5.05 GB with 63.9 million generated reads (250 MB of them, repeated) in the loopback store, on 24 slots of one shared machine with 32 vCPUs.
Each run had new JVMs, and all of Spotline's runs on one file gave the same sum.

| Cheap `map` (measured, alternating) | Wall seconds | Load average |
| --- | --- | --- |
| 0.4.0 | 44.8, 51.7, 53.5; 56.5, 57.0, 55.4 | 12 to 15; 43 to 152 |
| Two passes for the windows | 16.6, 15.8, 15.6; 18.1, 21.4, 26.5 | 15 to 20; 27 to 162 |
| One pass | 15.8, 18.8, 29.2 | 32 to 182 |
| Spark 4.3, `local[24]`, summing line lengths from a local file, beside the first series | 101.6, 108.0, 104.4 | 12 to 20 |

The second series had the same data from another seed. Its third round had fewer free cores than slots, which hardly slows a reader with one thread. The store delivered 1.01 to 1.03 times the file.

On an idle machine of the same kind, `measure_gzip.py` reads a local file on 8 workers of 3 slots. Alternating, 0.4.0 took 39.0, 40.1, 41.3 and 41.6 s, and commit 91d005bf
10.7, 10.8, 10.9 and 11.3 s: 3.8 times as fast, and 3.5 times for the worst pair (measured).

| `map` that sleeps 60 microseconds per read (one run each, two passes) | Wall seconds | ÷ ideal (164.2 s) | Store bytes ÷ file |
| --- | --- | --- | --- |
| No faults (measured) | 175.3 | 1.07 | 1.01 |
| `crash`, seed 7301, S = 55 (time-scaled): 15 workers lost, 2 leaders killed and restarted with their disks | 219.9 | 1.34 | 1.99 |

Eleven runs on 0.5 GB files, five of them of a pair, with random kills, pauses, leader changes and deleted access points, all gave the right sum.

## Open

- Scans hold no slot, so a report shows them as fetching, and its compute time omits them.
- A split file is inflated twice, by a slower inflater than ISA-L. That costs about 2 ns per byte more, also where other files would have filled the slots.
- A pair is scanned in order, at about 500 MB/s for both files, and a cheap job gains no more than that.
- Each split repeats its URI, so the plan's limit allows roughly 300,000 splits. A thousand files of 7.5 GB have 170,000.
- A resumed job has no access points. Each rebuild of a reused source stage scans from the last one that another rebuild has saved.
- One zstd frame, or a format that has no scanner and is not splittable, is still parsed from its start by every attempt of its task.
