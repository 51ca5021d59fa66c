# Concurrent equal `put` commands fail

- Found by: an independent tester (a model) of the atomic replacement in `put`.
- Symptom: Three commands replaced changed `.md5` files of an output, and some exited with 8: "was modified or deleted while it was in use". One succeeded, and nothing was lost.
- Cause: One replaced the version that another was comparing with its local file.
- Fix: The comparison continues with the new version. `put` shares that logic with `export` (`ContentCheck`).
- Cost: None.
- Test: `RepeatedUploadTest.succeedsIfAnEqualUploadReplacesTheVersionThatItCompares`
