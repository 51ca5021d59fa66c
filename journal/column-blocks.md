# Column blocks

## Problem

On a network, a third of the workers' CPU time on the nightly pipeline was zstd on blocks of 2 to 8 KB: 40 of 135 CPU-seconds for 4 million pairs. Two
earlier rounds of tuning missed that, because they profiled on loopback, where blocks are not compressed. zstd builds a Huffman table for each block,
and has one table for all fields. [Bit packing](block-encoding.md) was fast, but needs rows of one length, and cannot see that a key repeats a field.
Blocks below 512 bytes were stored raw, and so grew by their headers.

All figures are measured, in CPU time, on one thread of a 32-core Xeon VM with a load of 50 to 190.

## Options

| Option | Result |
| --- | --- |
| Records encoded straight into columns | Not built. Digests, sorting and division work on a row's bytes, so each would have changed, with a new plan version. |
| A generated transcoder for each schema | Not built. It would save the passes that track positions (estimated: 3 of 15 s), and cost about 1.5 s of compilation in each JVM. |
| A prototype with a flat list of fields, and without nulls, strings or lists | 0.84 times the shuffled bytes, and 0.60 times the compression time. Half of the stages stayed with zstd. Its decoder misread a summary block. |
| **An interpreter of the schema, one field of all rows at a time** | Chosen. The raw bytes stay, and the same few loops serve every job. |

A block includes its schema, at half a byte for most fields, so a reader needs no plan. The encoder verifies that the fields cover each row exactly, and that
varints are in their shortest form. A wrong schema can therefore only make a block fall back to zstd.

A *probe* encodes 8 KiB in every way, and later blocks keep each column's winner:

| Column | Candidates |
| --- | --- |
| Numbers, null flags, lengths | The value, its difference from the previous row, or from an earlier column times 2^n. Then a bit for a frequent difference, and the range or the varying bits. |
| Strings and arrays | As they are; a dictionary; without the previous one's prefix; for `long[]`, without the last element's leading zeros |
| Their content | Raw; as numbers; 2 bits for each of four nibbles or four bytes, with exceptions; zstd |

The winner has the least sum of bytes and time, where zstd counts as a fifth of its input. Whole-block zstd and bit packing remain candidates.

## Result

Stored ÷ raw bytes, then ns per raw byte to write and to read, with checksums. Writing raw blocks takes 0.17 to 0.26, and reading them 0.07.

| Rows | Block | 0.4.0's `adaptive` | With columns |
| --- | --- | --- | --- |
| Reads, with 4-bit bases in a `long[]` | 6.9 KB | 0.53, 4.1, 1.4 | 0.45, 0.8, 0.4 |
| Seeds: three longs, of which the key is a shifted field | 5.8 KB | 0.69, 0.8, 0.3 | 0.48, 0.8, 0.4 |
| Aligned pairs, nested records | 3.2 KB | 0.59, 5.6, 2.3 | 0.46, 1.3, 0.8 |
| Counts by key | 233 B | 1.07, 1.2, 0.5 | 0.61, 3.7, 2.2 |
| Pairs sorted by position, which overlap | 121 KB | 0.27, 2.7, 1.0 | 0.36, 2.2, 0.8 |
| All large stages of the nightly pipeline | | 0.54, 3.3, 1.2 | 0.46, 1.3, 0.6 |
| `FastqRecord`, four quality values | 4.3 KB | 0.28, 5.3, 2.1 | 0.29, 0.8, 0.4 |
| The same | 120 KB | 0.23, 3.7, 1.3 | 0.22, 0.9, 0.4 |
| `FastqRecord`, 40 quality values | 4.3 KB | 0.44, 5.9, 1.9 | 0.39, 2.2, 1.1 |
| `SamRecord` | 4.1 KB | 0.31, 5.6, 2.3 | 0.30, 1.4, 0.7 |
| TPC-H `lineitem`, 16 columns | 4.1 KB | 0.47, 5.6, 2.3 | 0.36, 2.4, 1.0 |
| The same | 120 KB | 0.35, 3.6, 1.2 | 0.19, 2.9, 1.0 |
| Its four columns of Q3 | 4.0 KB | 0.42, 5.2, 2.3 | 0.26, 1.1, 0.4 |
| Words with counts | 4.0 KB | 0.32, 4.7, 1.6 | 0.31, 2.3, 0.9 |
| The same | 120 KB | 0.21, 3.4, 0.8 | 0.16, 5.1, 1.2 |

The rows below the nightly pipeline's were generated after the encoder was written, and nothing was tuned to them. The middle column was measured with the new
probe schedule, and no schema.

By itself, in the whole job of 4 million pairs: 2.55 instead of 3.17 GB shuffled, and 15 instead of 40 CPU-seconds of compression, with equal digests.
A read of 150 bases now takes 44 bytes, of which 38 are its bases, so little is left.

## With the other changes of 0.5.0

Commit a284d7bf against 0.4.0, with [the cut](specialized-operators.md) and [local reads](reading-once.md), alternating on a quiet 32-vCPU EPYC VM, at `large`. All digests were equal.

| Run | 0.4.0 | New | Ratio |
| --- | --- | --- | --- |
| Second job on 3 × 8, CPU-seconds | 555 | 396 | 0.71 |
| The same with the profiler, while the vCPUs waited 149 s for the host | 645 | 418 | 0.65 |
| Its compression alone | 195 | 68 | 0.35 |
| The same on 24 × 1, at the earlier commit 3a6118de, before two fixes of the JIT settings | 707 | 574 | 0.81 |
| Shuffled GB | 12.4 | 8.9 | 0.72 |
| First job on 8 × 3 with default settings, seconds | 28.7 | 21.7 | 0.76 |
| 4 million pairs on 2 × 3, side by side on the loaded machine, CPU-seconds | 121, 111, 116 | 86, 80, 82 | 0.71 |

The baseline's 645 is an outlier, since an earlier run with the profiler took 552. So the ratio is 0.71, and misses the goal of 0.65. There was no time for three rounds, or for Spark.
On 100 one-core machines, 144 GB took 136 s, against 141 s with a slower commit of the output: no gain is visible there. A worker spent 42 s in its tasks' user code, and 56 s in the kernel and on other threads.

## The Vector API

Rejected. Expanding 2-bit codes with a byte shuffle, against the loop over longs that C2 vectorizes by itself:

| ns per byte | Vector API | Longs |
| --- | --- | --- |
| Compiled | 0.03 | 0.05 |
| The first megabyte | 101 | 3.3 |

The gain would be about 0.1% of the job. And on JDK 25 an incubator module disables the archived module graph, so the ahead-of-time cache has no linked
classes (`-Xlog:aot`), and every start prints a warning. Automatic vectorization gives a quarter of the speed: with `-XX:-UseSuperWord`, 1.28 and 0.62
instead of 0.99 and 0.47. It needs loops that read a `byte[]` and write a `long[]` or the reverse, and no `Long.compress`. Interleaving the codes of distant
words instead of extracting bits gained 5%.

## Wrong guesses

- That a pass over a column takes 1 ns per value. It takes 2 to 3, and the profile is flat: no loop has over 8%.
- That merging passes would help. Finding the varying bits while gathering, a branch-free packer, a path for one-byte varints and guessing equal entry lengths
  together gained 3 to 4%, for 90 lines. They were reverted.
- That probes are negligible. With zstd tried in every layout, and intervals that start at 64 samples, they were 27% of encoding.
- That columns would pay on loopback too. With 4 × 1 workers, `adaptive` took 104 CPU-seconds and `packed` 96, so that default stays.
- That a loaded machine shows what a quiet one does. With 8 threads that really ran at once, higher JIT thresholds made code four times as slow
  ([JIT warm-up](jit-warm-up.md)); at a load of 200, the same build looked fine.

## Open

- Extracts by offset, lookup responses and shared combiners have no schema, and use zstd.
- For overlapping reads, 8 KiB is too small a sample for zstd, so the choice alternates. Either has about the same cost at 20 CPU-seconds per GB of network.
- The training run of the ahead-of-time cache is on loopback, so it has no profiles of these loops.
