# A CSV file without quotes is transferred many times

- Found by: an independent tester (a model) of formats. It was a regression of [this fix](late-embedded-table-is-refused.md).
- Symptom: Four workers transferred a file of 104 MB 15.7 times, and with one value `"a,"` 39.9 times, against 5.3 in 0.3.0. The rows were correct.
- Cause: Each process searched the 64 MiB before its splits by itself. Every split after a quote that could open a value parsed back to it, without a cache.
  Each read requested the rest of the object, of which the store sent megabytes.
- Fix: A block's [effect on the quote state](../csv-splits.md#design) is computed once, and shared in the process and, for S3 input, through the store.
  Workers request bounded ranges. The same files are transferred 4.3 and 4.5 times by four workers, and 4.2 and 4.5 times by eight; with quotes in every row, 3.2 times.
- Rejected: Splits of at least 32 MiB would bound the ratio too, but leave a small file with few tasks for `pipe` and `mapPartitions`.
- Cost: A listing and an empty object per block, two to four per split, which are deleted with the job's checkpoints. On a loaded machine, the job took 9 to 13
  compute-seconds against 4 in 0.3.0. Each worker still scans a local file by itself.
- Test: `CsvSplitsTest.readsRowsWithoutQuotesABoundedNumberOfTimes`, `readsNoBlockThatAnotherWorkerHasSummarized`, `readsSparseAmbiguousQuotes`
