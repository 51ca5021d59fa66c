# BAM bytes differ from those of `samtools sort`

- Found by: an independent tester (a model) of formats.
- Symptom: A repeated `@CO` line was dropped, `@SQ` lines moved before `@RG`, and 32-bit tags of `samtools fixmate -m` became narrower.
- Cause: Headers were sets of lines by type, and a `SamRecord` has the text of its tags, without widths.
- Fix: Repeated comments stay. **Line order and tag widths remain open**; all values are equal. Widths would need a new component of `SamRecord`, which changes its constructor and its saved stages.
- Cost: None.
- Test: `ExactRecordsTest.keepsRepeatedComment`; `keepsOrderOfHeaderLines` is expected to fail
