# `MergedAlignments` gives reads the sample of another file

- Found by: an independent tester (a model) of the clients.
- Symptom: A concatenated SAM file defined a read group in a later header, and another file used its id. Its reads got that file's sample.
- Cause: The client merges and renames only each file's first header.
- Fix: A later contig or read group that contradicts the merged header fails the job, with the remedy. Renaming it is impossible,
  because `define` returns the header before any record is read.
- Cost: A file with a renamed read group has its header read once more.
- Test: `ExactRecordsTest.refusesToMergeALaterHeaderThatContradictsAnotherFile`
