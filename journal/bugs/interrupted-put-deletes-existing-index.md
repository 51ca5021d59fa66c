# interrupted_put_deletes_existing_index

- **Symptom:** A repeated `put` of an output that was killed or denied left neither version of a changed index or checksum file.
- **Cause:** A regression of [conditional uploads](concurrent-puts-mix-outputs.md): the existing version was deleted before the PUT.
- **Fix:** A PUT with `If-Match` replaces that version atomically, and needs no permission to delete.
- **Cost:** On a directory, or a server that ignores `If-Match`, the version check is a separate step before the write.
- **Test:** `RepeatedUploadTest`

Found by an independent tester (a model) of publication. Fixed.
