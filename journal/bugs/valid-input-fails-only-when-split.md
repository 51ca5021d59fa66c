# Wrapped FASTQ and some CSV fail only when they are split

- Found by: a review of the documented caveats (by a model).
- Symptom: A file that passed at a small size was refused at a large one.
- Cause: A split cannot find a record among wrapped lines, nor tell 128 KiB of quoted lines from rows.
- Fix: Each split parses the first 64 KiB of a FASTQ file, and the first split reads all of a file that is wrapped there.
  In other FASTQ files, a split starts at its first valid four-line record, and the previous split parses up to that record.
  For CSV, see [late-embedded-table-is-refused.md](late-embedded-table-is-refused.md).
- Still refused, with the remedy: wrapped qualities that are themselves a valid record.
- Cost: One more short read per FASTQ split.
- Test: `TextFormatsTest.readsWrappedFastqAtEverySplitSize`, `readsFastqThatIsFirstWrappedAfter64KiB`, `CsvSplitsTest.splitsLongValueThatResemblesRows`
