# old_named_tsv_with_nul_is_refused

- **Trigger:** A job reads a named text or TSV file that 0.3.0 wrote.
- **Symptom:** A file with a NUL in its first 265 bytes is refused as binary, although 0.3.0 read it. As in 0.3.0, a leading U+FEFF and trailing empty lines are dropped.
- **Cause:** `TsvFormat.openLines` no longer exempts a committed file with a header, and the manifests of 0.3.0 lack the `text` field.
- **Fix:** No fix was tried.
- **Test:** `ExactRecordsTest.readsAnEarlyNulOfANamedTsvFileOfAnEarlierRelease`, marked as expected to fail.

Found by an independent tester (a model) of outputs. Open.
