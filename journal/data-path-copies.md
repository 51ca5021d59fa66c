# Copies between the socket, the file and the decoder

## Problem

On 400 one-core machines, traffic took about 40 s of each core in a night of 530 s. A shuffled byte was said to be copied ten times and hashed four times.
The question was which of those copies cost anything.

All figures are measured, with async-profiler, on a 32-core Xeon VM with a load of 150 to 300.

## Stripes

HashChain with `rows=400000 rounds=1 stages=12` and `--policy adaptive-grid`, on 9 workers with TLS, sends 2.2 GB of shards. CPU-seconds of the warm job:

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Hashing a file, parity, and reading the chunks | 3.2 | 1.7 | The file is read once, and coded on the heap. |
| Framing a request | 1.2 | 0.7 | Protobuf writes into the socket's buffer. |
| Collecting and parsing it | 2.0 | 0.9 | A composite buffer, one copy, and fields that share it |
| All threads but slots and compilers, without the kernel's page allocation | 19.0 | 15.5 | |

The heap budget is a 32nd of the heap, and 32 MiB per file. Beyond it, and for the repair of one data stripe, shards are ranges of files as before.

Chunks in pooled direct memory would save the remaining three copies, about 1.5 s. That was rejected: a request can wait in a second route after its handler has
failed, and would then send a recycled buffer, whose blocks can be another file's and have valid checksums.

The Reed-Solomon kernel is 0.5 s. Byte shuffles would make it faster, but [the Vector API](column-blocks.md#the-vector-api) costs more than that.

## Fetches and peer copies

The nightly pipeline with 4 million pairs, of 102 CPU-seconds. Nothing here was changed, except that a decoder no longer allocates an array for each block.

| Step | CPU-seconds | Why it stays |
| --- | --- | --- |
| Reading local slices into the fetch pool | 1.1 | A mapping can crash the JVM in the checksum when its file is truncated. |
| Verifying slices as they arrive | 0.4 | It lets a fetch turn to another holder before the task has a slot. |
| Copying a block to the heap | 1.0 | Nearly all of it is the first cache miss, which a decoder of the pool's memory would take instead. |
| Verifying the block again | 0.25 | It also covers spill files. |
| Copying a block back, and into the JDK's direct buffer | under 0.3 | Both are in the L2 cache. |
| Verifying a peer copy in its file | 0.4 | |

So the guess that these copies were worth 2% of the job was wrong: the ones that can go are worth under 1%. The cost of a byte is in the kernel and in TLS,
and only [fewer bytes](column-blocks.md) reduce it. The first touch of a page of the page cache is the largest and least steady item: 0.2 to 1.7 s per GB on this VM.
