# BAM bytes differ from those of `samtools sort`

- Found by: an independent tester (a model) of formats.
- Symptom: A repeated `@CO` line was dropped, `@SQ` lines moved before `@RG`, and 32-bit tags of `samtools fixmate -m` became narrower.
- Cause: Headers were sets of lines by type, and a `SamRecord` has the text of its tags, without widths.
- Fix: Repeated comments stay, and so do the lines before the first `@SQ`. A job of an earlier release keeps its order.
  An independent tester (a model) found that the first fix had missed BAM input.
- Tag widths cannot be kept: The output is a function of `SamRecord`s, and files that differ only in widths give equal records. Widths in `tags` would
  make it invalid SAM text. A new component would break record patterns, and add a column to each TSV and Parquet output of `SamRecord`. All values are equal.
- Cost: None.
- Test: `ExactRecordsTest.keepsRepeatedComment`, `keepsOrderOfHeaderLines`
