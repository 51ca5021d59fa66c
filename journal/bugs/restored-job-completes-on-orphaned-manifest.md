# restored_job_completes_on_orphaned_manifest

- **Symptom:** A restored job whose S3 output had its manifest and none of its parts was reported as completed, and `get` exited with 8.
- **Cause:** The commit decision ignored the orphaned manifest, and the publication then accepted it by its job id.
- **Fix:** The decision counts the job's own orphaned manifest as an incomplete earlier output, so the job fails, as it does if only some parts are absent.
- **Cost:** One more manifest lookup per commit on S3.
- **Test:** `ObjectStoreContract.orphanedManifestIsAnIncompleteOutputOfItsOwnJob`

Found by an independent tester (a model) of restores.
