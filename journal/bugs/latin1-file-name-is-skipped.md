# latin1_file_name_is_skipped

- **Severity:** wrong answer; lost data in `put`
- **Promise:** I1, I11, I12
- **Trigger:** A local file or directory has a name that is not valid UTF-8, such as Latin-1 `M\xfcller.txt`.
- **Result:** The job completes with 1 of 3 files' rows. `put` copies 1 of 3 files and exits with 0. Neither reports the omission.
- **Cause (from reading):** DirectoryListing.java:67 decodes the name with U+FFFD. The decoded path does not exist, and lines 49-58 drop the entry as if it had been deleted.
- **Runs at 059e595:** 2 of 2 fail, and one manual run on a local cluster; the control passes.

Found by an independent tester (a model) of the operator tools. Open: no fix has been tried.
