# A complete BGZF file without its end block is refused without a remedy

- Found by: an independent tester (a model) of formats.
- Symptom: "the file is truncated" for files such as bcl2fastq is reported to write.
- Cause: Without that block, a complete file cannot be told from one that was cut between two blocks.
- Fix: The file stays refused, and the message gives the command that recompresses it. Accepting it would silently lose the reads of a cut file.
- No other fix is possible: A writer that is killed after it has flushed n records leaves exactly the bytes of a complete file of n records
  without the end block. samtools 1.16 cannot tell them apart either. For a BAM file of 5,000 reads that was cut between blocks, `view -c` warned,
  printed 1,450 and exited with 0, and `quickcheck` refused it. A batch job's warning is not read, so Spotline follows `quickcheck`.
- Cost: None.
- Test: `ExactRecordsTest.namesRemedyForMissingEndBlock`
