# Spotline's own TSV output, read with default options, loses rows and values

- Found by: an independent tester (a model) of earlier leads.
- Symptom: Five rows came back as three, and one value as null.
- Cause: A row of one empty or blank string is a blank line, and one of only tabs is skipped below a header. An empty field and `.` both mean null.
- Fix: Rows: the writer quotes the first field of such a row, as Python's `csv` module does for a single empty field, and the reader removes the quotes.
  **Values remain open:** null and `"."` have the same bytes, so no reader can tell them apart. Quoting or refusing `.` would break BED and VCF columns for other tools, and
  reading an empty field as a string would change every foreign table. A mark in the manifest is lost by copying, and could only refuse the read. A null marker gives an exact round trip.
- Cost: Such rows have other bytes. A row whose only content is a literal `""` needs `withLiteralQuotes()`.
- Test: `ExactRecordsTest.readsEveryRowOfOwnTsv`; `readsEveryValueOfOwnTsv` is expected to fail
