# `SamRecord.equals` includes the types of integer tags

- Found by: an independent tester (a model) of formats.
- Symptom: A record of a BAM file with a wide tag differed from its copy with equal components.
- Cause: The fix for [tag widths](bam-bytes-differ-from-samtools-sort.md) put the types into the field `tags`, which the implicit `equals` and `hashCode` read.
- Fix: Both use the accessor.
- Test: `ExactRecordsTest.hidesWidthOfIntegerTagFromEqualsAndHashCode`
