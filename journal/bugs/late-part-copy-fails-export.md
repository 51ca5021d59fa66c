# late_part_copy_fails_export

- **Symptom:** An export exited with `InvalidPart`, after the store had applied a delayed copy of a part later than its retry.
- **Cause:** The late request gave the part another ETag, as under SSE-KMS, and the refused completion counted as permanent.
- **Fix:** `InvalidPart` ends only that upload, like `NoSuchUpload`, and the caller starts another. That alone only changed the export's exit code, since it was the one caller without a retry; it now repeats such a copy once, after a check of its claim. `put` reports an unavailable store, and can be repeated.
- **Cost:** A server that always answers so now looks like an outage, with that error as its cause.
- **Test:** `S3ReplyTest.abandonsUploadAfterConflictOfItsCompletion`, `VerifiedVersionsTest.exportsAFileInANewUploadAfterTheFirstHasEnded`

Found by a reviewer (a model). Fixed.
