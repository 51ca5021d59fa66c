# concurrent_export_repairs_fail

- **Symptom:** Concurrent repetitions of an export failed with status 412 while they replaced edited files.
- **Cause:** Each first sent a conditional copy onto the edited file. If another process then deleted that file, the refusal had no visible cause, and counted as an error.
- **Fix:** An export copies only to a key that it has found absent.
- **Cost:** One HEAD request per copied file.
- **Test:** `ExportContract.deletesAnEditedFileBeforeItsConditionalCopy`

Found by an independent tester (a model) of restores.
