# Wrapped FASTQ and some CSV fail only when they are split

- Found by: a review of the documented caveats (by a model).
- Symptom: A file that passed at a small size was refused at a large one.
- Cause: A split cannot find a record among wrapped lines, nor tell 128 KiB of quoted lines from rows.
- Fix: Each split parses the first 64 KiB of a FASTQ file, and the first split reads all of a file that is wrapped there.
  In other FASTQ files, a split starts at its first valid four-line record, and the previous split parses up to that record.
  A CSV file with a table inside one of its first values is split without the presumption: a split reads back up to the row limit of 64 MiB.
- Still refused, with the remedy: wrapped qualities that are themselves a valid record, and a CSV file whose first embedded table starts after 64 KiB.
  A split inside such a value sees the same bytes as one in a file without quotes. Telling them apart would make every split of
  every such file read the 64 MiB before it. Restarting the job with an unsplit source would work, and was not built.
- Cost: One more short read per FASTQ split, and per CSV split without quotes.
- Test: `TextFormatsTest.readsWrappedFastqAtEverySplitSize`, `readsFastqThatIsFirstWrappedAfter64KiB`, `CsvSplitsTest.splitsLongValueThatResemblesRows`;
  `splitsLateLongValueThatResemblesRows` is expected to fail
