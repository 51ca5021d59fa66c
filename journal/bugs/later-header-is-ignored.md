# A command's second SAM header is ignored

- Found by: an independent tester (a model) of formats.
- Symptom: Two files with `@RG ID:1` went through one process, and the tumor reads belonged to the normal sample.
- Cause: The SAM and VCF readers skipped later header lines unchecked, and `includeHeader` emitted only the first header.
- Fix: `HeaderDefinitions` refuses a second meaning for a contig or read group, and `includeHeader` emits a later header with new lines. A split with a definition that the first header lacks reads all headers of the file; the first fix refused such a file, as an independent tester (a model) found (`TextFormatsTest.comparesLaterHeadersAtEverySplitSize`).
- Cost: Each split whose header adds a contig or read group reads the whole file. With `includeHeader`, each split reads the first header.
- Regression: An independent tester (a model) of the fix found that a file without reads in a concatenation made two headers one item, which was refused. A repeated `@HD`, contig or `##fileformat` now starts an item (`separatesHeadersWithoutRecordsBetweenThem`).
- Test: `ExactRecordsTest.refusesConflictingLaterHeader`, `emitsLaterHeader`
