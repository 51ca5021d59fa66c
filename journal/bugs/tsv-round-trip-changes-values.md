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
  A directory of `LocalRunner` gets a manifest if one of its outputs has such a value.
- Second fix: A named file's encoder reports its values too, and the commit takes the union over the sink's ancestors. `LocalRunner` writes the
  description (`LocalManifests`). A value that starts with U+FEFF marks the output, whose files are then read without skipping a byte order mark.
- No fix is possible for a file of 0.3.0 or a copy without its manifest: null and `.` have the same bytes, and nothing else records which was meant.
  Such a file is a table like any other, and the documented rules apply.
- Test: `TsvRoundTripIT`; `ExactRecordsTest.readsEveryValueOfOwnTsv`, `readsALeadingByteOrderMarkOfOwnTsv` and `readsEveryValueOfNamedTsvFiles`
