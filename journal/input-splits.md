# Splitting input without losing or doubling records

## Problem

A split starts at an arbitrary byte, and BGZF, FASTQ and BAM have no unambiguous marker there. A reader
that guesses wrongly can skip or repeat records while the job succeeds.

## Options

1. **Index every file at submission.** Exact, but it reads 30 TB before the job starts. Not built.
2. **Guess with a strong heuristic.** It fails silently. A first design for FASTQ rejected a split that
   skipped more than three lines; on paper, a record with a doubled title and sequence still passed.
3. **Guess, and let the preceding split verify the guess.** The first split starts at a true boundary and
   parses exactly. If each split confirms the next one's start, all are right by induction. Chosen.

| Format | Guess | Verification by the preceding split |
| --- | --- | --- |
| BGZF | The first block header at or after the offset | A member must end exactly there. Costs one more request per split. |
| FASTQ | A line with `@`, and `+` two lines later | The first record past the split must be a valid four-line record. |
| BAM | A record that decodes, followed by plausible fixed fields or the end of the file | No offset before the next true record may pass that test. |

The first BAM guess tested only the fixed fields and the read name. The operations of a long CIGAR are small
integers and pass that test (`20M1I1M16D1M1I1M1D1M2I` does, with 25 contigs), so valid long-read files were refused.

Wrapped FASTQ is therefore rejected in a split file. CSV is never split, because quotes cannot be
resolved locally.

## Libraries

- **htsjdk** decoded BAM in the first version (commit `92a1151`). Measured on 164 MB, inflation included:
  175–210 MB/s, against 280–440 in two later runs with the direct decoder; the runs were not alternated.
  It also reordered tags, so a BAM file and its SAM gave different records. The direct decoder's lines
  equal those of `samtools view` on that file. htsjdk remains as the tests' encoder. Its readers of text
  formats were not tried, because they cannot start at a split.
- **FastCSV** 4.1 takes an unclosed quote to the end of the file as one field. 4.4 can reject it.

## Files as users save them

Rewriting sample files in the ways that editors and spreadsheets do showed one silent misread: with CR
line ends, a FASTA file was one title and a BED file one record. Such a file is now rejected. Lines of
spaces are now skipped like empty ones. Other separators, title rows and decimal commas stay errors that
name the header or the value.
