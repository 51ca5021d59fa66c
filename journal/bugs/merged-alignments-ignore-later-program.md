# `MergedAlignments` attributes reads to another file's program

- Found by: a review (by a model) of the fix for later read groups.
- Symptom: A later header defined `@PG ID:bwa VN:2`, and the merged header had `ID:bwa VN:1`. Reads with `PG:Z:bwa` named the wrong version.
- Cause: Only later contigs and read groups were compared with the merged header.
- Fix: `LaterHeaderCheck` refuses a read with such a tag. The header line alone is accepted, because most concatenated files repeat a program's id.
- Cost: A split with such a line is read twice, and on to the next header.
- Test: `ExactRecordsTest.refusesToMergeAReadOfALaterProgramWithAUsedId`, `HeadersTest.findsAReadOfAConflictingLaterProgramAtEverySplitSize`
