# put_writes_through_link_into_unfinished_output

- **Symptom:** `put` wrote into the directory output of an unfinished job through a symbolic link below its destination. The job then failed with a conflict.
- **Cause:** The check resolved only the links in the destination's own path.
- **Fix:** It resolves the path of every file to be written.
- **Cost:** `put` lists its source twice.
- **Test:** `ExportIT.refusesADirectoryOutputOfAnUnfinishedJobThroughASymbolicLink`

Found by an independent tester (a model) of the latest fixes. Fixed.
