# A split CSV file with a late embedded table is refused

- Found by: a review of the documented caveats (by a model).
- Symptom: A quoted value with over 128 KiB of row-like lines failed the job, unless the file had such a value in its first 64 KiB.
- Cause: A split presumed that 128 KiB without quotes are rows, so the split that owned a longer value had to refuse it.
- Fix: Nothing is presumed. `QuoteSearch` looks back, up to the row limit, for the last run of an odd number of quotes. Only one at the start of a field
  can have opened a value. The sample of the first 64 KiB and the refusal are deleted.
- Cost: A split after 128 KiB without quoted values scans up to 64 MiB before it. A process caches the results, so it scans most blocks once.
  A local file of 556 MB without quotes took 4.5 and 5.1 compute-seconds on two workers, against 6.3 and 7.3 before under a higher load.
  On S3, each such task can transfer those 64 MiB. An independent tester (a model) of formats measured a file of 104 MB on four workers: without quotes it was
  transferred 15.7 times, against 5.3 in 0.3.0. With one value `"a,"` it was 39.9 times, because that closing quote could also open a field, and each
  split in the next 64 MiB then parses back to it. The rows are correct. The fix stays, because the earlier code failed on valid input.
- Test: `CsvSplitsTest.splitsLateLongValueThatResemblesRows`, `findsAnOpeningQuoteAtABlockBoundary`, `splitsRowsWithoutQuotesBeyondTheRowLimit`;
  `readsRowsWithoutQuotesABoundedNumberOfTimes` is expected to fail, and no fix for it has been tried
