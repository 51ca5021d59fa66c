# dangling_directory_link_is_skipped

- **Severity:** wrong answer
- **Promise:** I12; docs/storage.md: a matched link that dangles is an error
- **Trigger:** `samples/b` is a symbolic link to an absent directory (moved or unmounted). The glob is `samples/*/reads.txt`, `samples/*/*.txt` or `samples/**/*.txt`.
- **Result:** The job completes with exit code 0, without that sample.
- **Cause (from reading):** DirectoryListing.java:55 lists the link as an object. Globs.java:140-145 ignores objects unless isLastSegment, and lines 190-194 ignore it under `**`, so checkRegularFile never receives it.
- **Runs at 059e595:** One script run, in which 3 of 3 jobs omit the sample; the control's 3 jobs are correct.

Found by an independent tester (a model) of the operator tools. Open: no fix has been tried.
