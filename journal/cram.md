# CRAM

## Problem

Archives and large cohorts keep alignments as CRAM. A job must read and write it with the records of samtools, split a file without an index,
and write the same bytes on every worker. The reference is an input like any other, and must never come from the network.

## Options

| Option | Outcome |
| --- | --- |
| `samtools view` in a `pipe` | One task per file, and the reference is copied to every worker. |
| htsjdk's `SamReader` and `CRAMFileWriter` | Other records than those of samtools: tags are sorted, `B:C` becomes signed, `H` and UTF-8 values change, and mates are linked whose columns then differ. It loads whole contigs, 250 MB for each task. |
| **htsjdk's structures and codecs, with our conversion of records** | Chosen. It adds about 5 MB to the distribution. |
| Our own codecs | Not tried: CRAM 3.1 has four more, which htsjdk tests against the specification's files. |

No reference source of htsjdk is ever created, so nothing can be downloaded. `FastaReader` reads ranges of the pinned FASTA file.

## Determinism

htsjdk's gzip codec falls back to the machine's zlib, and its default profile uses CRAM 3.1 codecs that call `Math.log`. So the writer makes version 3.0, from rANS 4x8 and
the bundled libdeflate. One output had the same MD5 on 2 workers of 2 cores and on 3 workers of 1 core with `-XX:UseAVX=0`. AArch64 was not tested.

## Splitting

From version 3.0 a container header has a CRC-32, so a task searches its range for the first header. Version 2.1 has none, and is read by one task.

## Wrong guesses

- A valid CRC-32 does not prove a container: a small block has one too, and can parse as a header. A compression header must follow.
- An end-of-file container can be in the middle of a file, from old versions of `samtools cat`.
- Linking two mates is not always lossless: samtools derives another `TLEN` for a read that passes the contig's end. For equal starts, its rule changed after 1.22.
  The reader follows the earlier rule, as htsjdk does, and the writer links neither case.

## Comparison with samtools 1.16

`benchmarks/formats/CompareCram.java` reads each CRAM file of the tests of hts-specs and htslib. It writes each of their SAM files that has a reference, and reads it from samtools' versions 2.1, 3.0 and 3.1.
samtools accepts 496 of these cases, of which 493 are identical, apart from the notation of floating-point tags.

| Cases | Difference |
| ---: | --- |
| 2 | Refused on purpose: no end-of-file container; writing with a header whose contig length is not the reference's. |
| 1 | The base `U` of a SAM file is written as `T`, and by samtools 1.16 as `N`. htslib changed to `T` in 1.22 (its pull request 1854), and this file is that change's test. No samtools that new was run. |

A first comparison, of 314 cases, also differed in the `MD` of a deletion of length zero, to which htslib gives a `^` without bases. The reader now does the same, and the writer keeps a given tag for such a read.
3,674 random reads with empty operations, ambiguous bases and ends beyond the contig then gave equal records in both directions; 193 of the first 3,000 had differed.

## Times

Measured with `benchmarks/formats/time-writers`, in CPU-seconds, three alternating trials at a load of 100 to 170 on 32 vCPUs. The large input has 2 million reads.

| Job | Spotline | samtools |
| --- | ---: | ---: |
| Sorted CRAM from 125 MB of BAM; 1.005 times the size | 17.6–18.9 | 7.1–7.9 |
| Scan of 42 MB of CRAM | 7.1–7.5 | 2.1–2.3 |
| Small inputs | 0.1–0.8 | 0.01–0.14 |

At a load of 30 to 130, a repetition gave 21.4–22.5 against 8.8–9.1 for writing, and 7.7–7.9 against 2.4–2.5 for the scan.
Two later changes were timed with `LocalRunner`, after a warm-up, and are not in these figures:

| Change | Before | After | Outcome |
| --- | ---: | ---: | --- |
| The search for a container reads a `ByteBuffer` instead of a synchronized stream | 6.5–7.4 | 5.2–6.3 | Kept |
| One trial of the codecs per series instead of htsjdk's three; one run each | 17.2–18.3 | 15.9–19.2 | Rejected: within the noise |

## Open

- htsjdk's rANS codec takes 32% of writing and about 20% of reading. No faster one was tried.
- An unsorted file reads the reference at random, which is slow unless it fits in the heap.
- `CramOutput` reads the whole reference once per assembling worker, for the header's `M5`.
