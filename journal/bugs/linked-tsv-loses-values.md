# A TSV output loses values when it is read through a link, or by the URIs of `ls`

- Found by: an independent tester (a model) of the clients.
- Symptom: The rows `""`, `"."` and `"x"` were read as null and `"x"`.
- Cause: The manifest was sought only above the matched path, and its files were indexed only by path.
- Fix: It is also sought above a local file's real path, and objects are indexed too. On S3, the glob's expansion reports the outputs that it
  has met. That replaces a test of the file's name, which missed exported named files.
- Cost: None.
- Test: `ExactRecordsTest.readsOwnTsvThroughSymbolicLinks`
