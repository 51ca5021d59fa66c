# restored-local-store-changes-etags

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** After a stopped local cluster's directory is restored from `cp -a`, an unfinished job with an input in `s3://spotline` fails: the input "was modified or deleted".
- **Cause:** The ETags of `spotline store` contain the file's inode.
- **Open:** No fix has been tried. Dropping the inode would fail the unfinished jobs of earlier releases in the same way at an upgrade. The store could omit it for directories that it creates from now on.
- **Test:** `RestoredStoreTest`, expected to fail.
