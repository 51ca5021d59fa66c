# A split CSV file with a late embedded table is refused

- Found by: a review of the documented caveats (by a model).
- Symptom: A quoted value with over 128 KiB of row-like lines failed the job, unless the file had such a value in its first 64 KiB.
- Cause: A split presumed that 128 KiB without quotes are rows, so the split that owned a longer value had to refuse it.
- Fix: Nothing is presumed. `QuoteSearch` looks back, up to the row limit, for the last run of an odd number of quotes. Only one at the start of a field
  can have opened a value. The sample of the first 64 KiB and the refusal are deleted.
- Cost: A split after 128 KiB without quoted values scans up to 64 MiB before it. A process caches the results, so it scans most blocks once.
  A local file of 556 MB without quotes took 4.5 and 5.1 compute-seconds on two workers, against 6.3 and 7.3 before under a higher load.
  On S3 and a large fleet, each such task can transfer those 64 MiB; that was not measured.
- Test: `CsvSplitsTest.splitsLateLongValueThatResemblesRows`, `findsAnOpeningQuoteAtABlockBoundary`, `splitsRowsWithoutQuotesBeyondTheRowLimit`
