# `--arg` moved quotes

Found by an independent tester (a model). A job received another script than the one submitted.

- **Cause:** picocli interprets quotes when it splits the entry of a map.
- **Fix:** The option is a list, split at the first `=`.
- **Test:** `SubmissionOptionsTest.keepsTheQuotesOfAnArgument`.
