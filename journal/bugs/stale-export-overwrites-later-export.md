# A paused export overwrote a later one

Found by an independent tester (a model) of the operator's tools. An export was suspended, and its destination was deleted and reused. After it resumed, 984 of 1,000 files held the wrong job's rows beside `_SUCCESS`. A deletion during an export gave `_SUCCESS` with 970 of 1,000 files.

- **Cause:** The claim was checked once, and copies replaced whatever existed.
- **Fix:** A copy never replaces an object. The claim is checked before each copy and deletion, and with the presence of all files before the markers. Checks of the claim alone would leave the 16 copies in flight.
- **Wrong guess:** `If-None-Match` on CopyObject works on the project's store, but MinIO ignores it. Both evaluate it on CompleteMultipartUpload, so every copy is a multipart upload.
- **Cost:** Four requests per small file instead of one, and its ETag is no longer its MD5.
- **Tests:** `ExportContract.leavesALaterExportUnchangedAfterAPause` and `copiesOverNoObject`.
