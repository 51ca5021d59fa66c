# An unreadable manifest counts as absent

- Found by: an independent tester (a model) of the clients.
- Symptom: With `GetObject` on one output's prefix only, a job read 3 of 400 rows of a killed export, and read the empty strings of a complete one as null.
- Cause: A denial above the glob's directory was ignored, because credentials are often limited to a prefix.
- Fix: After a denial, `Globs` lists the exact keys. It refuses a manifest with `_SUCCESS`, and the claim of an unfinished export.
- No fix is possible if the credentials cannot list those keys either: the store then answers as it does for plain files.
- Cost: Two or three LIST requests per denied directory.
- Test: `DeniedManifestTest`
