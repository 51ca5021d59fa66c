# withSection drops the rows of a second [Data] section, as in concatenated sample sheets.

- Severity: lost data (minor)
- Promise: I1, I8
- Trigger: `readCsv("input/*", Row.class, CsvOptions.DEFAULT.withSection("Data"))` on `{'a.csv': b'[Data]\nsample,group\nS1,tumor\n[Data]\nsample,group\nS2,normal\n'}`. No fault.
- What happened: `FAIL: completed with lines=['Row[sample=S1, group=tumor]'], expected ['Row[sample=S1, group=tumor]', 'Row[sample=S2, group=normal]']`
- Cause: CsvFormat.java:137 stops at the next section title and never checks the rest for a repeated one. A quoted first value "[blank]" with otherwise empty cells also ends the table (:126; seen once).
- Runs: 2 of 2 fail at 059e595. The control, `{'a.csv': b'[Data]\nsample,group\nS1,tumor\n', 'b.csv': b'[Data]\nsample,group\nS2,normal\n'}`, passes (1 of 1).

Found by an independent tester (a model) of the clients.

- Fix: The rest of the file is searched, and a second section of that name is refused: it may be an addition or a correction. A title with quotes that it does not need is a value, unless the table's own title is quoted. An unquoted `[blank]` with empty cells equals a padded title, and still ends it.
- Cost: The rest of the file is read, line by line and without quoting, so a line `[Data]` inside a later quoted value counts as a title.
- Regression: An independent tester (a model) of the first fix found that any quote in a title row made it a record, and that a stray quote in a later section failed the job (`ignoresLaterSectionWithQuotes`).
- Test: `MisreadTablesTest.refusesRepeatedSection`, `endsSectionAtQuotedTitleOnlyIfTitlesAreQuoted`
