# Named files: BAM, VCF, Parquet and files per key

## Problem

An output was one part file per task. A BAM file per sample needed a second job outside the commit, and one stage per sample. A whole-genome BAM file
has 50 to 100 GB, which is more than a spot worker's disk budget, and takes longer to write than many workers live.

## Making one object from many tasks

These options were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| Shuffle the compressed sections to one task, which uploads the file | Simple, but that worker needs room for the file twice, and its loss repeats the whole transfer. |
| Each task uploads a part of one multipart upload, or writes at its offset | Offsets are unknown until all sections are compressed. The upload id is a random value in the dataflow, and a stale attempt can overwrite a part or a published file. |
| The leader concatenates at publication | In a directory, every byte passes through the leader, and a failover starts again. |
| A task reads the sections back and uploads the file | Three passes through the store's cap. |
| **Segments in the store, named by their hash; one task per key has the store concatenate them** | One pass. Every step is an ordinary stage, so retries, rebuilds and digests apply unchanged. |

- **Small segments stay in the shuffle.** S3 cannot copy a part of under 5 MiB, so storing them would cost a PUT and a GET each. Tasks have
  √(bytes × 32 KiB) of input, so a BAM output of up to about 3 GB has only such segments. The limit falls with the task count, to bound one file's share at 64 MiB.
- **The sink's part is a list of files.** The scheduler, the commit record and the decision log therefore did not change. The commit id covers the
  lists and not their content, because a directory's lists are deleted before a new leader may ask whether the output is published.
- **CRC-32C replaces XXH3 for these files**, since it can be combined from the segments' values. That needed version 2 of the manifest.
- **Segments are uploaded from memory.** A duplicate attempt replaces an accepted object of the same name, so a check of a local file after its upload would be too late.
- **Resuming.** The compressing stage refers to its own job's segments, so it is reused only together with its sink.

## Libraries

- htsjdk was not used for writing, and was not timed for it. It reorders tags (`input-splits.md`), and we know of no CSI writer in it. The encoder is
  checked against htslib instead: decompressed, the BAM file equals that of `samtools sort`, and 150 random region queries give the same records with either index.
- parquet-column encodes the pages. parquet-hadoop's file writer needs Hadoop's classes, and cannot describe row groups that other tasks wrote, so the footer is
  built from the Thrift structures. Leaving out JTS failed, because a class initializer needs it. The jars add 6.3 MB, and planning a job without Parquet loaded none of their classes.

## Measurements

All are measured on 32 vCPUs at load averages of 30 to 110, so only CPU times and sizes are comparable. `docs/guide/formats.md` has the final table.

| Gap | Change | Before | After |
| --- | --- | --- | --- |
| BAM size ÷ that of samtools | libdeflate level 6 instead of 3 | 1.15, in 20–21 CPU s | 1.03, in 27–29 CPU s; samtools takes 27–35 |
| Parquet parts, CPU ÷ DuckDB's | Both of the next two | 2.0 to 2.4 | 1.1 to 1.3 |
| 6 million rows in process, two warm runs | One method handle per record type. Each row group had made its own, which the JIT specialized and compiled again. | 12.0, 15.0 CPU s | 8.5, 9.2 |
| The same | Dictionaries of 128 KiB instead of 1 MiB, so that a column of distinct names is given up sooner | 8.5, 9.2 | 7.8, 7.9 |
| Merging 300 BAM headers of 3,366 contigs | Repeated contig lines are not parsed again | 3.2, 4.8 CPU s | 1.2, 1.4; `samtools merge` takes 1.1 to 1.4 |

Those 300 headers take 94 KB in the job. One header of a large BAM or VCF file takes 12 to 22 ms in a warm JVM, and 5 ms in samtools or bcftools.

| libdeflate level | 1 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- |
| MB from 100 MB of sorted BAM | 15.99 | 15.44 | 14.97 | 14.52 | 13.81 | 13.43 |
| CPU s | 0.52 | 0.80 | 0.79 | 1.01 | 1.38 | 2.37 |

Two gaps remain. A Parquet directory per key takes twice DuckDB's CPU time, and the difference is the global sort by key. Sorting within each task would avoid
the shuffle, but gives tasks × keys small files. A tiny job takes 0.2 s against samtools' 0.07 s, for its five stages.

## What failed

A run on MinIO with four workers of 512 MiB and six kills gave the same 5,009 files (1.0 GB) as a run to a directory without faults. But samtools warned
that each index was older than its file: the assembler wrote the index first, and `get` downloads a small file sooner. The tests had missed it, because
their files were written within one second. The assembler, `get` and `export` now write an index after its file.
