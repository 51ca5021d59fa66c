# successor_publishes_moved_output_again

- **Symptom:** A leader died just after publishing, and a watcher moved the output. The successor published a directory again, or failed an S3 job.
- **Cause:** Nothing recorded that the atomic step had been taken.
- **Fix:** The commit record names one staging directory, which can be renamed once. On S3 no such evidence can exist, so a successor [fails the job by name](successor-completes-job-without-parts.md), and publishes nothing.
- **Cost:** The watcher's S3 job is reported as failed, although the moved output is whole.
- **Test:** `DirectoryContractTest.publishesAStagedOutputOnceAlthoughItIsMoved`

Found by an independent tester (a model) of client histories. Fixed.
