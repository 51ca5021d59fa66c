# BAM bytes differ from those of `samtools sort`

- Found by: an independent tester (a model) of formats.
- Symptom: A repeated `@CO` line was dropped, `@SQ` lines moved before `@RG`, and 32-bit tags of `samtools fixmate -m` became narrower.
- Cause: Headers were sets of lines by type, and a `SamRecord` has the text of its tags, without widths.
- Fix: Repeated comments stay, and so do the lines before the first `@SQ`. A job of an earlier release keeps its order.
  An independent tester (a model) found that the first fix had missed BAM input.
- Tag widths: The field `SamRecord.tags` has the types of wider tags after the text, and its accessor omits them. Shuffles encode fields, whereas
  job code and other outputs call accessors. `@ComparedByAccessor` keeps the types out of keys, so that `distinct` still merges a read's SAM and BAM copies.
- Rejected: A new component would break record patterns and saved checkpoints, and add a column to TSV and Parquet outputs.
- Cost: 3 bytes per wider tag, and 3 per such record, in shuffles.
- Test: `ExactRecordsTest.keepsRepeatedComment`, `keepsOrderOfHeaderLines`, `keepsWidthOfIntegerTag`, `hidesWidthOfIntegerTagFromValuesAndKeys`
