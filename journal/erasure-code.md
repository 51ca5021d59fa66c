# The erasure code

## Problem

The grid shuffle adds about 4 parity shards to 28 stripes, and twice as many parity shards as stripes against bursts. With one table
lookup per byte and coefficient, parity costs about 18 CPU-seconds per GB (estimated). That is as much as sending it on the test fleet.

## Options

| Option | Result |
| --- | --- |
| Ozone's `hdds-erasurecode` | Not measured. Its Java coder (`RSUtil.encodeData`) is that scalar lookup. |
| The Vector API's byte shuffles | Not tried: an incubator module needs a flag in every launcher and test. |
| A bit-matrix Cauchy code | Not needed. It takes the same number of XORs as the chosen code, but cuts shards into sub-packets, whose size becomes part of the format. |
| **Horner's rule over the bits of the coefficients** | Chosen. The code is the ordinary bytewise one, so the tile size is private to a worker. |

For one bit of the coefficients, the inputs whose coefficient has that bit are XORed. The 16 subset sums of each four inputs are computed once per
4 KiB tile, so an output takes two XORs per input and seven doublings. All loops run over `long[]` at one index, which C2 vectorizes.

Measured with `ErasureCodeBenchmark`, three runs on one core of an AMD EPYC, without file access:

| Stripes | Parity shards | CPU-s per GB of parity | CPU-s per GB of data |
| --- | --- | --- | --- |
| 10 | 4 | 0.75 to 0.94 | 0.30 to 0.37 |
| 28 | 4 | 1.52 to 1.61 | 0.22 to 0.23 |
| 28 | 56 | 1.13 to 1.19 | 2.27 to 2.38 |

## Around the code

| Choice | Reason |
| --- | --- |
| Parity goes to a temporary file | Encoding in step with the sending lets one paused relay stop all others. Encoding per relay reads the file once per shard and shares no subset sums. |
| A relay keeps bucket offsets in memory | A damaged offset on disk could select valid blocks of other buckets, or none, and no block checksum would notice. |
| The decoder rebuilds the index from the block headers | The index has up to 256 KiB, which every parity shard would otherwise carry. |
| A file's block hash is cached | A repair sends one stripe, and would otherwise read 28. |

## What a striped stage costs a worker

Measured with HashChain (`rows=1000000 rounds=1 stages=12`, 3.26 GB of stage output) on 9 local workers with TLS, three alternating
runs on a loaded machine. The grid had 3 stripes and 2 parity shards, and sent 5.4 GB of them.

| CPU-seconds of all workers | Direct | Grid |
| --- | --- | --- |
| Event loop and partition server | 20 to 21 | 48 to 49 |
| Disk threads, which also encode | under 4.5 | 20 to 22 |
| All threads, with compilation | 80 to 88 | 136 to 140 |

A GB of shards thus costs about 10 CPU-seconds, and a GB that is read directly about 7. Memory copies were about
5% of the difference in one profile, so a chunk remains a protobuf field of an ordinary request.
