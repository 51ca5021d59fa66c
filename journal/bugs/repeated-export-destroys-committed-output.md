# repeated_export_destroys_committed_output

- **Symptom:** A repeated export replaced the files of an output that `put` had uploaded since, and was refused only then.
- **Cause:** `put` ignored the export's claim, and the export compared manifests last.
- **Fix:** `put` refuses a foreign claim, and an export compares the manifest first.
- **Cost:** One request per export.
- **Test:** `ExportContract.repeatedExportLeavesAnotherCommitUnchanged`

Found by an independent tester (a model) of the clients. Fixed.
