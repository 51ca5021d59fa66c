# Wrapped FASTQ and some CSV fail only when they are split

- Found by: a review of the documented caveats (by a model).
- Symptom: A file that passed at a small size was refused at a large one.
- Cause: A split cannot find a record among wrapped lines, nor tell 128 KiB of quoted lines from rows.
- Fix: Each split parses the first 64 KiB of a FASTQ file, and the first split reads all of a file that is wrapped there.
  **Still refused, with the remedy:** FASTQ whose first wrapped record comes later, and that CSV. Only reading from the start of the file decides those.
- Cost: One more short read per FASTQ split.
- Test: `TextFormatsTest.readsWrappedFastqAtEverySplitSize`; `CsvSplitsTest` has a case that is expected to fail
