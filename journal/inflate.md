# Inflating gzip input

## Problem

The `large` input is 11.5 GB in gzip files of about 8 MB (35 MB decompressed). At the JDK's speed,
inflating it takes about 38 CPU-seconds, six times as long as parsing it. Real files can be 50 GB.

## Options

Measured on one such file: decompressed MB per CPU-second, four trials, on a shared machine.

| Option | MB/s |
| --- | --- |
| JDK `GZIPInputStream` | 295–313 |
| libdeflate into a new heap array | 499–525 |
| libdeflate into a new native segment | 471–549 |
| libdeflate into a reused heap array | 815–847 |
| **libdeflate into a reused direct buffer** | 835–859 |
| ISA-L through Intel GKL, one call into a reused array | 845–870 |

Allocation looked negligible and is not: a new 35 MB buffer per file takes back 40% of the speed. Hence
`DirectBufferPool`. Direct buffers were preferred to arrays so that a 40 ms native call holds no heap
array while other tasks need a collection; that effect was not measured.

GKL is no faster, and it is known to truncate silently when it is used as a stream. Debian's ISA-L
streams at about the same speed, but it would be a system dependency reached through a hand-written
struct layout.

## Decision

`GzipContent` gives each member to libdeflate when the member is certainly in the buffer: every BGZF
block, and any file within the task's memory budget. Otherwise, or if libdeflate refuses, the
member is streamed. libdeflate does not say where data is corrupt, so the streaming path also
produces all error messages.

## Streaming

A large ordinary gzip file was read at zlib's speed. No library on Maven Central was found that streams faster, so `IsalInflater`
calls the system's `libisal.so.2` where it is installed, and zlib remains the fallback. The struct layout is hand-written, so a check
at load time requires that an intact member ends and a corrupt one fails. ISA-L reads up to 8 bytes ahead; letting it verify the
8-byte trailer itself means that it never consumes a byte of the next member.

Measured on the quiet machine, alternating, FASTQ records from a 359 MB file, MB per CPU-second, three trials in each of three runs:

| inflater | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| zlib (10750e9) | 374–385 | 387–391 | 378–383 |
| ISA-L 2.30 (9c6e539) | 630–643 | 640–650 | 640–644 |

Files from 32 MiB are now [split](gzip-splits.md).

## Parsing

FASTQ first found each line's end and then validated the line, both eight bytes at a time. The validating
scan stops at the line feed anyway, so `tryReadLineWithin` does both in one pass. Measured alternately on
a plain 351 MB file, nine trials each: 1,270–1,810 MB/s (median 1,330) before, and 1,620–2,160 (median
1,750) after. With inflation the reader reaches 610–650 MB/s, against 690–730 for inflation alone in the
same run.
