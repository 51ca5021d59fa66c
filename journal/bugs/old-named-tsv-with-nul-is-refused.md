# old_named_tsv_with_nul_is_refused

- **Symptom:** A named text or TSV file that 0.3.0 wrote was refused as binary if it had a NUL in its first 265 bytes, although 0.3.0 read it.
- **Cause:** Only a file whose manifest entry has `text` was exempt from the check for NUL, and the manifests of 0.3.0 lack that field.
- **Fix:** A named file without that field gets the checks of 0.3.0: all signatures but NUL.
- **Cost:** The field `may_be_text` in a job's splits, and an overload of `LineReader.open`.
- **Open:** As in 0.3.0, such a file loses a leading U+FEFF and trailing empty lines. Its manifest does not distinguish `writeText` from `writeBytes`, for which that is correct.
  A guess from the extension would add empty records to a tool's report that was written with `writeBytes(".txt", ...)`.
- **Test:** `ExactRecordsTest.readsAnEarlyNulOfANamedTsvFileOfAnEarlierRelease`. Its manifest had `text=false`, which 0.3.0 never wrote; it now has that release's format, and three readers.
  `readsEveryLineOfANamedTextFileOfAnEarlierRelease` is expected to fail.

Found by an independent tester (a model) of outputs. Partly fixed.
