# `readText` drops the empty records at the end of each committed part

- Found by: an independent tester (a model) of the clients.
- Symptom: A job read 1,000,001 of the 2,000,001 lines that another had written. `readTsv` refused a NUL near the start of a part, and `loadTsv` a quoted value.
- Cause: The rules for foreign files were applied to parts, whose boundaries the engine chooses. Loaded files lacked `is_committed`.
- Fix: Every line of a part that a manifest lists is a record, and no signature or byte order mark is recognized in it. In TSV with a header, only the header is checked.
  `LocalRunner` lists an output if the rules for foreign files would change or refuse one of its parts (`TextParts`).
  A [later fix](named-file-is-read-as-part.md) extended that to named files.
- Cost: `LocalRunner` reads its text parts once.
- Test: `ExactRecordsTest.readsEveryLineOfCommittedParts`, `readsEveryLineOfLocalParts`, `readsAnEarlyNulBelowTheHeaderOfOwnTsv`
