# s3_commit_accepts_foreign_data

- **Symptom:** A job completed although another writer had put objects into its S3 output.
- **Cause:** The publication looked only for another manifest.
- **Fix:** It repeats the submission's listing before the PUT. S3 cannot make the two atomic, so globs also refuse unlisted objects.
- **Cost:** One listing and one HEAD per publication.
- **Test:** `ObjectStoreContract.refusesToPublishBesideForeignData`

Found by an independent tester (a model) of resume, and by one of client histories. Fixed.
