# first_export_accepts_damaged_part

- **Symptom:** A first export wrote `_SUCCESS` beside the copy of a part that was damaged in the store.
- **Cause:** Only copies that were present before were compared with the manifest.
- **Fix:** Each new copy is read and compared too.
- **Cost:** The client or leader downloads the output once per export. A job that reads such a part still does not compare its digest, because tasks read ranges.
- **Test:** `ExportContract.failsEveryExportOfADamagedSource`

Found by an independent tester (a model) of the clients.
