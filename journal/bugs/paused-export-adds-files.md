# paused_export_adds_files

- **Symptom:** The copies in flight of a paused export appeared in a later export at the same destination.
- **Cause:** A conditional copy protects only keys that exist.
- **Fix:** An export that has lost its claim deletes those copies. No export succeeds beside an unlisted data file.
- **Cost:** The copies are visible until that deletion, and stay if the process dies before it. Globs and a repeated export report them.
- **Test:** `ExportContract.leavesALaterExportUnchangedAfterAPause` and `refusesToRepeatAnExportBesideAnUnlistedFile`

Found by an independent tester (a model) of the clients. Fixed.
