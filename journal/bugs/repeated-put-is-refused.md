# repeated_put_is_refused

Found by an independent tester (a model) of the storage fixes, before the release. Fixed.

- **Symptom:** `put` uploaded a downloaded output with an unlisted file, such as `.DS_Store`. The same command then exited with 3. Release 0.5.0 repeated it.
- **Cause:** To keep [a repetition from adding files](deletion-by-name-or-absence.md), an equal manifest permitted only the files that it lists.
- **Fix:** An unlisted file is also accepted if the destination has it with equal content, in which case nothing is written.
- **Cost:** A repetition reads such a file twice.
- **Test:** `ExportContract.repeatsTheUploadOfAnOutputWithAnUnlistedFile`
- **Also:** On MinIO, each successful `export` printed the store's refusal of a copy with a checksum. That expected refusal is now logged at the debug level. This has no test.
