# Spotline's own TSV output, read with default options, loses rows and values

- Found by: an independent tester (a model) of earlier leads.
- Symptom: Five rows came back as three, and one value as null.
- Cause: A row of one empty or blank string is a blank line, and one of only tabs is skipped below a header. An empty field and `.` both mean null.
- Fix: The bytes stay those of release 0.3.0. Each sink task reports which text columns have a period or null, and whether any value is empty, blank or quoted.
  The report travels as a side output, like a counter, so it survives failover and resumption. The commit puts the union into the manifest, and a later submission pins it with each input (`CommittedInputs`).
  The reader then keeps blank rows, empty strings, periods and quotes, and refuses a period in a column that has both meanings.
- Rejected: Quoting blank rows, the first fix. An independent tester (a model) showed that it changed the bytes for other tools, made readers with other options return `""`, and refused the value `""`.
  Quoting or refusing `.` would break BED and VCF columns.
- Cost: A job that writes text columns as TSV has side outputs. A submission looks for manifests above its inputs.
  Named files, outputs of `LocalRunner` or of earlier releases, and copies without the manifest have no description and are read as before. A U+FEFF at the start of a part is still read as a byte order mark.
- Test: `TsvRoundTripIT`; `ExactRecordsTest.readsEveryValueOfOwnTsv`, with `LocalRunner`, is expected to fail
