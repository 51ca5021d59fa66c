# put_deletes_claim_of_export

- **Symptom:** After a `put` of an output onto its own export, a repetition of that export was refused.
- **Cause:** Both have the same claim, `.spotline-export`, which the upload deleted at its end.
- **Fix:** An upload leaves a claim that it has found beside a manifest.
- **Cost:** The claim of an upload that was killed after its manifest stays. Globs ignore it.
- **Test:** `ExportContract.repeatsAnExportAfterAnUploadOfTheSameOutput`

Found by an independent tester (a model), as a lead. Fixed.
