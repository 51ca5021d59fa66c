# successor_publishes_moved_output_again

- **Symptom:** A leader died just after publishing, and a watcher moved the output. The successor published a directory again, or failed an S3 job.
- **Cause:** Nothing recorded that the atomic step had been taken.
- **Fix:** The commit record names one staging directory, which can be renamed once. On S3 no such evidence can exist, so a successor completes a verified commit all of whose parts are gone, and says so in the log.
- **Cost:** A job whose S3 output a user deletes between the decision and the PUT also completes, if the leader changes or the PUT fails meanwhile.
- **Test:** `DirectoryContractTest.publishesAStagedOutputOnceAlthoughItIsMoved`

Found by an independent tester (a model) of client histories. Fixed.
