# Splitting CSV files

## Problem

One task read a whole CSV file, because a line break can be inside a quoted value. For a 1.5 GB file on 8 cores, that took 8.3 s against DuckDB's 1.4 s.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Count the quotes of each split in an earlier stage | Exact, but reads the input twice, and the store's bandwidth is the limit of a large job. |
| Guess from the text after the boundary, and let the previous split verify the guess | A wrong guess can only fail the job. In `text",3` the quote either closes a value or is an inch mark, and both occur in real files. |
| Parse from the start of the file whenever the guess is uncertain | Quadratic in the number of splits for those same files. |
| **Parse a window before the split under both hypotheses** | |

## Design

At a line feed, the parser is either between rows or inside quotes. The reader parses the 16 KiB before its split from both states. A hypothesis
fails at text after a closing quote, or at a row with a wrong column count. The true one fails only in an invalid file, and then an earlier split fails
the job. So one survivor, or two that reach the same state, are exact, and nothing needs verifying. Otherwise the window keeps or inverts the state,
and the reader continues with the range before it: up to 128 KiB, and then in aligned blocks of at most half a split, within 256 KiB to 8 MiB.

Text without an odd run of quotes keeps the state, and it is the commonest case, so a scan finds that without parsing. The search ends before 64 MiB of it, which no value can hold.
Many splits need the same blocks, so their summaries are cached in the process. For S3 input, workers also share them as the names of empty objects, which one listing returns.

FastCSV cannot start inside quotes or report byte offsets, and it creates a string for every field. `CsvRows` replaces it, and the tests compare
the two on random valid and damaged files, so unfinished jobs of earlier releases keep their records.

## Results

Measured on a 32-vCPU machine that other work kept at a load average of 30 to 100, so the spread is wide. The query filters, groups and sums 6 of the 16 columns
of a 1.5 GB file like TPC-H's `lineitem`; a tenth of the comments are quoted, and a hundredth have a line break. The file was in the page cache.
Spotline had one worker of 8 slots, and DuckDB 2.0 had 8 threads. Five alternating runs followed a warm-up, and all three gave the same rows.

| | wall seconds | median |
| --- | --- | --- |
| 0.2.0, one task | 10.5, 15.8, 13.3, 8.8, 9.4 | 10.5 |
| 213 tasks | 1.2, 2.2, 1.6, 1.2, 1.2 | 1.2 |
| DuckDB | 2.1, 1.7, 1.3, 1.2, 2.4 | 1.7 |

Splitting gives nearly all of that: the median compute time only fell from 10.3 s to 8.8 s. On 20-byte rows, the new parser alone reads 150 to 270 MB per
CPU-second instead of 110 to 130.

TSV and CSV share `ByteFields`. With the buffer and the bounds behind abstract methods, TSV was about a sixth slower than in 0.2.0. With both in `ByteFields`,
and a field's bounds in one `long`, it is 6% slower (256 against 273 MB per CPU-second, means of 24 trials side by side). The rest is unexplained.
