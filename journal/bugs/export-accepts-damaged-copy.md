# A repeated export accepted a damaged file

Found by an independent tester (a model). It wrote `_SUCCESS` beside a file with the right length and other bytes.

- **Cause:** It compared only lengths.
- **Fix:** It reads each present file and compares its digest, which costs one read of those files per repetition. It also aborts only the uploads of its own keys; that part has no test yet.
- **Test:** `ExportContract.replacesADamagedCopyOfEqualLength`.
