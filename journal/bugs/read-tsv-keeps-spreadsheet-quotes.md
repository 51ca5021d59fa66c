# `readTsv(glob, type)` keeps a spreadsheet's quotes

- Found by: an independent tester (a model) of the documented caveats.
- Symptom: `"liver, left lobe"` was read with its quotes, which the other TSV readers refuse.
- Cause: That method defaulted to literal quotes.
- Fix: It has the default of the others, except for a file that the manifest of a committed output lists: an independent tester (a model) found that it refused the output of `writeTsv` (`TsvRoundTripIT`).
- Cost: A job that wants such quotes must pass `withLiteralQuotes()`.
- Test: `ExactRecordsTest.refusesSpreadsheetQuotesInTsv`
