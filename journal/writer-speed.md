# The speed of writers and of pipe

## Problem

The writers had been timed once, on the input that they were tuned to, and `pipe` and BGZF text never beside a peer.

`benchmarks/formats/time-writers` ran on a new input (400,000 pairs, seed 31), on one warm worker of 4 cores without the ahead-of-time cache, alternately with
samtools and bcftools 1.16, bgzip and DuckDB 1.5.1. The machine's load was 150 to 300, so only CPU-seconds are given: three runs, or two after the changes.

| Output | Input | Before | After | Peer |
| --- | --- | --- | --- | --- |
| Sorted BAM | 332 MB of SAM | 7.2 to 9.2 | | 7.9 to 8.3 |
| Sorted VCF | 106 MB | 3.5 to 3.9 | | 4.6 to 5.3 |
| BGZF text | 423 MB | 5.0 to 5.5 | | 6.1 to 6.3 |
| Parquet parts | The same | 5.6 to 6.7 | 5.7 to 6.6 | 3.7 to 4.0 |
| One Parquet file | The same | 6.9 to 7.0 | | 3.9 to 4.2 |
| Parquet per key | The same | 11.4 to 13.2 | 11.0 to 12.7 | 4.8 to 5.1 |
| `pipe` through `cut` | The same | 20 to 23 | 8.1 to 8.3 | 1.8, between two `cat`s |

With 0.2 to 0.7 MB of input, a job takes 0.15 to 0.7 s, and the peers 0.02 to 0.3 s.

## Changes

**`pipe` was the worst gap, because each job ended its workers' JVMs.** A timeout in the upload of a command's dependencies started the JDK's delay thread, which
inherited the job's class loader and counted as a leak. The worker now starts that thread first. By itself: 9.5 instead of 20 to 23 CPU-seconds.

**The check for unpaired surrogates** read each character, at 1 to 1.5 ns. C2 removes that loop for Latin-1 strings only once `String.charAt` has also seen other
strings, which is why an [earlier benchmark](silent-input-loss.md) preferred it. Now a search for `?` in the encoded bytes comes first. By itself: 8.2 instead of
9.5 CPU-seconds for `pipe`. For Parquet's short strings it is within the noise. Comparing the text with its decoded bytes was slower: 40 ns for 64 characters,
against 19 for encoding alone.

**Range partitioning** searched all boundaries with the same 8-byte prefix for each record of a frequent key. With that and faster encoding of string keys, the
shuffle of Parquet per key takes 1.0 instead of 1.7 CPU-seconds.

## Open

- parquet-column takes about 40 ns per value for its dictionaries and statistics, a third of the job. A batch encoder would close the gap to DuckDB, but changes the files' bytes.
- Files per key sort all records, and so store them twice. Sorting by task first would remove one pass, and needs a new plan.
- `pipe` starts a traced shell and four threads for each of its 112 tasks here. The rest is 5 ns per byte, which no real tool notices.
- Each `pipe` task then waits 200 ms in its slot for the [signal sentinel](bugs/signalled-command-exits-with-zero.md): 21 of 30 slot-seconds for 388 MB through `cut` (measured, wall-clock profile).
  The wait guards against truncated output, so it can move out of the slot, but not go away.
