# `get` and `export` omitted outputs of `LocalRunner`

- **Found by:** an independent tester (a model) of 012f1fae.
- **Symptom:** They copied 100 of 101 files of a local run's directory, or of its upload, with exit code 0. Release 0.3.0 refused such a directory.
- **Cause:** `LocalRunner`'s manifest lists only the outputs that need it to be read back, and `OutputReader` took it for that of a commit.
- **Fix:** `OutputReader` refuses that manifest. Listing every output would not cover earlier runs that share the directory.
- **Cost:** None.
- **Test:** `LocalManifestsTest.refusesToReadALocalManifestAsTheListOfAllOutputs`
