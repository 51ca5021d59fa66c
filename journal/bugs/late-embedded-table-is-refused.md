# A split CSV file with a late embedded table is refused

- Found by: a review of the documented caveats (by a model).
- Symptom: A quoted value with over 128 KiB of row-like lines failed the job, unless the file had such a value in its first 64 KiB.
- Cause: A split presumed that 128 KiB without quotes are rows, so the split that owned a longer value had to refuse it.
- Fix: Nothing is presumed. A split looks back, up to the row limit, for a quote that can have opened a value. The sample of the first 64 KiB and the refusal are deleted.
- Cost: Text without quotes is scanned a second time. The first version [scanned it many times](unquoted-csv-is-read-many-times.md).
- Test: `CsvSplitsTest.splitsLateLongValueThatResemblesRows`, `findsAnOpeningQuoteAtABlockBoundary`, `splitsRowsWithoutQuotesBeyondTheRowLimit`
