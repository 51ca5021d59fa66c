# damaged_upload_not_retried_on_minio

- **Symptom:** Behind a proxy that flipped bits of uploads, jobs on MinIO failed, a healthy worker was quarantined, and a SQL submission got status 400. No output was wrong.
- **Cause:** Only S3's `BadDigest` was retried. MinIO answers a wrong checksum with `XAmzContentChecksumMismatch`, and the stand-in store imitates S3.
- **Fix:** That code is transient too, and so is `XAmzContentSHA256Mismatch`, the reply to a damaged signed body.
- **Test:** `S3ErrorTest.retriesTransientErrorWithStatus400`

Found by an independent tester (a model) in the promise check. Fixed.
