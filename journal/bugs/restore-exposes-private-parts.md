# restore_exposes_private_parts

- **Symptom:** A restored job whose published output had mode 700 wrote its parts to an attempts directory with mode 755.
- **Cause:** The manifest replaces the marker, so the leader created no attempts directory, and a worker created it with its umask.
- **Fix:** A worker creates it with the permissions of the output. That also covers a late attempt after the cleanup.
- **Cost:** One or two more `stat` calls per access to a directory output.
- **Test:** `JobOutputStoreTest`

Found by an independent tester (a model) of the operator tools. Fixed.
