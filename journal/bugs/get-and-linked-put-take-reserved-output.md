# get_and_linked_put_take_reserved_output

- **Symptom:** `get`, and `put` through a symbolic link, wrote into the output of an unfinished job, which failed at its commit.
- **Cause:** `put` compared URIs as written, and `get` had no check.
- **Fix:** Both compare the destination with the outputs after resolving links.
- **Cost:** `get` asks the leader for its jobs, if one answers.
- **Test:** `ExportIT.refusesADirectoryOutputOfAnUnfinishedJobThroughASymbolicLink`

Found by an independent tester (a model) of the commit. Fixed.
