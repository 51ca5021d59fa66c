# Names decide whether an output's file is checked for binary content

- Found by: an independent tester (a model) of formats.
- Symptom: `readText` accepted a committed UTF-16 file with the key `part-00000`, and `readTsv` refused a named TSV file with an early NUL.
- Cause: The [earlier fix](text-round-trip-loses-records.md) inferred written text from a file's name, its header or its `tsvValues`.
- Fix: One rule: a listed file of `writeText` or `writeTsv` is read verbatim, and every other file is checked. File lists and manifests record `text` for each named file.
  Without that field, a file is text if it is a part and not Parquet. `LocalRunner` also lists the named text files that need it.
- Cost: One field per named file. `LocalRunner` reads its named text files once. Those of 0.3.0 keep the rules for foreign files.
- Test: `ExactRecordsTest.refusesABinaryNamedFile`, `readsEveryLineOfNamedTextFiles`, `readsAnEarlyNulOfAHeaderlessNamedTsvFile`, `readsAnEarlyNulOfALocalNamedTsvFile`
