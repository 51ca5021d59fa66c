# damaged_command_file_is_committed

- **Symptom:** A byte of a `pipeByKey` output file changed after the command's exit, and was committed.
- **Cause:** Files that a command wrote had no checksums.
- **Fix:** They are checksummed at each exit, and verified while job code reads them.
- **Cost:** One more read of each output file, normally from the page cache.
- **Test:** `PipeByKeyTest.reportsDamagedOutputFileAsFaultOfWorker`

Found by an independent tester (a model) of formats. Fixed.
