# A glob and `put` skipped names that are not UTF-8

Found by two independent testers (models), of the clients and of the operator's tools. A job completed with one of three files, and `put` exited with 0.

- **Cause:** The listing decoded a name such as Latin-1 `M\xfcller.txt` with U+FFFD. That path does not exist, so the entry was dropped as deleted.
- **Fix:** The listing keeps the entry as not regular, and a glob that could match it, as a file or as a directory, is refused. Reading it would need an escape in URIs, which are literal.
- **Cost:** Such a file must be renamed, or excluded from the glob.
- **Test:** `LocalGlobTest.refusesANameThatIsNotUtf8`.
