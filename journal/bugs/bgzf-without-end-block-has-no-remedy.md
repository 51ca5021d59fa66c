# A complete BGZF file without its end block is refused without a remedy

- Found by: an independent tester (a model) of formats.
- Symptom: "the file is truncated" for files such as bcl2fastq is reported to write.
- Cause: Without that block, a complete file cannot be told from one that was cut between two blocks.
- Fix: The file stays refused, and the message gives the command that recompresses it. Accepting it would silently lose the reads of a cut file.
- Cost: None.
- Test: `ExactRecordsTest.namesRemedyForMissingEndBlock`
