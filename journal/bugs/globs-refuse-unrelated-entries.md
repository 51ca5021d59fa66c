# globs_refuse_unrelated_entries

- **Symptom:** `**/*.txt` was refused beside a dangling `latest.log` or a Latin-1 `.pdf`. An absent file of an export failed globs that did not match it. A `.md5` beside a committed part was refused.
- **Cause:** Each check ran on the listing, before the match.
- **Fix:** A name that is not UTF-8 is examined through its original bytes. A dangling link with a file's extension is no directory. An absent file is an error once it is matched. An index or checksum of a listed file is no foreign object.
- **Cost:** A dangling link with another name is still refused below a wildcard, because it may be an unmounted sample directory. One to a directory that is named like a file is skipped, unless the glob spells out that extension.
- **Test:** `LocalGlobTest.ignoresUnresolvedEntriesThatCannotMatch`, `ExportContract.requiresOnlyTheMatchedFilesOfAnExport` and `acceptsAChecksumBesideACommittedFile`

Found by an independent tester (a model) of the clients. Fixed.
