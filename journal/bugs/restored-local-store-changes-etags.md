# restored_local_store_changes_etags

- **Symptom:** After a stopped local cluster was restored from a copy, an unfinished job with an input in `s3://spotline` failed.
- **Cause:** The ETags of `spotline store` contain the file's inode number.
- **Fix:** In a writable bucket, a read with `If-Match` succeeds if the size and modification time are equal, or the time was truncated to seconds. New ETags would have failed the unfinished jobs of earlier releases.
- **Cost:** A copy must keep modification times. A resumed job still sees other ETags, and computes those stages again.
- **Test:** `RestoredStoreTest`

Found by an independent tester (a model) of the operator's tools. Fixed.
