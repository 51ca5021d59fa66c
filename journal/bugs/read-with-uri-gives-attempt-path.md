# `readWithUri` gave an attempt's path for a committed S3 output

Found by an independent tester (a model) of the formats. A job that labelled rows by directory got attempt ids instead of `tumor` and `normal`.

- **Cause:** Expanding a glob kept only the stored object's URI.
- **Fix:** Objects and splits also carry the URI that the glob matched. `readWithUri`, `getFileUri`, `loadHeaders`, rejects and the recognition of index files use it. An unfinished job of 0.3.0 has splits without it, and so keeps its URIs.
- **Cost:** The stored plan has a new field, `logical_uri`.
- **Test:** `ExportContract.givesTheFilesOfAnOutputTheUrisThatTheGlobMatched`.
