# The encoding of blocks that cross a network

## Problem

On 100 machines the nightly pipeline was bound by its network, which cost about 20 CPU-seconds per GB for each fetch and each copy.
LZ4, the default, left 87% of the bytes: it finds repeats, and these rows have few. Their redundancy is a small alphabet (bases at 4
bits) or constant bits (a 42-bit k-mer in a `long`). Blocks are also small, 1 to 10 KiB, because each holds one bucket of one task.

## Options

Measured on the middle partition of each stage at `large`, on one thread of a loaded machine. A cell is stored bytes ÷ raw bytes, and
then ns per raw byte to encode. Transposition and packing use the rows' most frequent length.

| encoding | 25-byte seeds, 3.5 GB | 17-byte hits, 2.1 GB | 98-byte reads, 3.1 GB | aligned pairs by position, 2.5 GB |
| --- | --- | --- | --- | --- |
| LZ4 | 0.94, 1.6 | 0.76, 1.4 | 0.88, 2.1 | 0.39, 1.4 |
| zstd -1 (no Huffman coding) | 0.92, 2.6 | 0.71, 2.3 | 0.85, 2.3 | 0.35, 1.8 |
| zstd 1, a new context per block (0.1.0) | 0.82, 6.4 | 0.65, 7.1 | 0.53, 5.3 | 0.27, 2.0 |
| **zstd 1, a reused context** | 0.82, 4.8 | 0.65, 3.6 | 0.53, 3.5 | 0.27, 1.9 |
| zstd 3 | 0.82, 6.5 | 0.63, 5.3 | 0.53, 4.8 | 0.27, 2.5 |
| zstd 1, 64 hash slots (nearly Huffman alone) | 0.86, 2.1 | 0.69, 3.8 | 0.54, 3.2 | 0.54, 2.6 |
| Bytes transposed, LZ4 | 0.76, 2.2 | 0.59, 1.5 | 0.85, 2.9 | 0.87, 2.9 |
| Bytes transposed, zstd 1 | 0.74, 3.7 | 0.58, 3.1 | 0.51, 3.8 | 0.52, 3.7 |
| Bytes transposed, deltas, zstd 1 | 0.74, 3.7 | 0.58, 3.0 | 0.77, 3.5 | 0.77, 3.6 |
| A dictionary per byte column (size computed) | 0.68 | 0.52 | 0.75 | 0.77 |
| **Only the bits that vary in the block** | 0.70, 1.2 | 0.53, 0.8 | 0.98 | 1.00 |

The guess was that transposition plus zstd would win. It loses to plain bit packing on short rows, because zstd has one Huffman table
for all columns, and it destroys the repeats between overlapping reads. Deltas never help: a bucket is in arrival order, not sorted.

## Decision

`adaptive` probes bit packing and zstd 1 on a block, and uses the winner until the next probe, at most 64 blocks later. Packing must save
8% and zstd 20%, which stands for their time. The row length is found among the divisors of the block's length, so no schema is needed.

Measured, all stages weighted by their 26 GB, with checksums; ns per raw byte:

| `--compression` | stored ÷ raw | encode | decode | encode random rows |
| --- | --- | --- | --- | --- |
| `none` | 1.00 | 0.15 | 0.08 | 0.12 |
| `lz4` | 0.87 | 0.64 | 0.16 | 0.10 |
| `zstd` in 0.1.0 | 0.59 | 4.6 | 2.4 | 0.19 |
| `zstd` | 0.59 | 2.9 | 1.1 | 0.13 |
| **`adaptive`** | 0.53 | 2.7 | 1.1 | 0.14 |

Against `lz4`, a raw GB costs 3 more CPU-seconds and saves 0.34 GB in each fetch, copy and checkpoint. That pays from 9 CPU-seconds per
GB of network without copies, and from 3 with two. On a network of 1 CPU-second per GB with spare bandwidth, `lz4` is cheaper; the
default favors the bad night, when copies are many and links are full.

Packing uses `Long.compress` and `Long.expand`, which are single instructions on recent x86 processors. Others were not measured.

On loopback it loses, so the default there stays `none`: `large` on 24 × 1 took 26.1 s and 565 slot-seconds, against 23.4 s and 480, with
equal outputs (measured, one run each, on tmpfs).
