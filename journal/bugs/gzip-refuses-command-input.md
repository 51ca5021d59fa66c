# gzip, xz and bzip2 refuse the inputs of `pipeByKey`

- Found by: an independent tester (a model) of formats.
- Symptom: "has 1 other link -- file ignored".
- Cause: A second hard link kept each input for its verification after the command.
- Fix: An open descriptor keeps it.
- Cost: One descriptor per input file until the call ends.
- Test: `ExactRecordsTest.letsGzipCompressInput`
