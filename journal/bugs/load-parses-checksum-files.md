# `load*` parses checksum and index files

- Found by: an independent tester (a model) of formats.
- Symptom: `samples.txt.md5` became a sample.
- Cause: Only the `read*` methods applied `IndexFiles`.
- Fix: `PinnedInputs` applies it before it pins the files, so an unfinished job keeps its pinned files.
- Cost: None.
- Test: `ExactRecordsTest.skipsChecksumFileInLoad`
