# A glob silently skips local files and directories whose names are not UTF-8.

- Severity: lost data
- Promise: I1, I11, I12 (Globs: a glob that would omit data is refused)
- Trigger: `readText("input/*/*.txt")` on `{'a/A.txt': b'1\n', 'a/M\udcfcller.txt': b'2\n', 'b\udce4r/c.txt': b'3\n'}`. No fault.
- What happened: `FAIL: completed with lines=['1'], expected ['1', '2', '3']`
- Cause (from reading): DirectoryListing.java:67 converts the child Path to a String with U+FFFD. At :49-58 that path does not exist, so the entry is dropped as if it had been deleted. Refuse a name that does not round-trip. `put` uses the same listing (DirectoryUploader.java:30).
- Runs: 2 of 2 fail at 059e595. The control, `{'a/A.txt': b'1\n', 'a/M\xfcller.txt': b'2\n', 'b\xe4r/c.txt': b'3\n'}`, passes (1 of 1).

Found by an independent tester (a model) of the clients. Open: no fix has been tried.
