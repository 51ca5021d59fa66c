# corrupt_segment_is_committed

- **Symptom:** A stored segment of a named file changed before its assembly, and the job completed with the wrong byte.
- **Cause:** Both writers copied large segments without comparing their CRC-32C.
- **Fix:** Each segment is read and verified first. A damaged one fails the job with its URI, which retains the other stages.
- **Cost:** The assembling worker reads each segment, also on S3.
- **Test:** `AssembledFilesContract.damagedSourceLeavesNoObject`

Found by an independent tester (a model) of formats. Fixed.
