# Parts of `COPY` were misread

Known issues, first found by independent testers (models) of SQL and of the clients. The stray quotes are a lead of a tester of the fixes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `readTsv` gave null for `.`, and `readTsvWithHeader` dropped a row of nulls | Nothing told a part of `COPY` from any TSV file | The sink's function is a `CsvRowFormatter`, whose tasks report that like the values of `writeTsv`. The manifest has `csvRows`. |
| Without the manifest, an empty text was read as two quotes | Only a quoted separator counted as a spreadsheet's quoting | `""` is refused too |
| `COPY` failed for an empty text in an only column | Null is `""` there | The line of an empty text ends with CRLF. A reader applies that in a marked part, or if the header ends with a lone LF. |
| `read_csv` joined the lines between two stray quotes of an unquoted TSV file | It is valid RFC 4180 | It fails if each of those lines has exactly the header's number of fields, unless the names are quoted or the part is marked |

**Options for the only column.** PostgreSQL writes null as a blank line. That changes outputs that work today, and pandas, or Spotline without the manifest, would silently drop their nulls.
Recording in the manifest which of the two values occurs fails for a column with both. The CR changes no output that succeeded before.
Its drawback is that other programs see mixed line ends, and either refuse the file or read both values alike.

**Cost.** The tasks of a job with a CSV or TSV `COPY` have side outputs. A TSV file with a literal `""` needs `withLiteralQuotes()`. Not timed.

**No fix is possible** for a part of 0.5.0 or one without its manifest: `.` is null there, as in any TSV file, and a lone empty text without a header is null.

**Tests:** `TextTablesTest`
