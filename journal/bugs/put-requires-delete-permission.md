# put_requires_delete_permission

- **Symptom:** Without `s3:DeleteObject`, `put` of an output exited with 9 after a complete upload. 0.3.0 succeeded.
- **Cause:** The denied deletion of its claim failed the command.
- **Fix:** The denial is logged, like that of other cleanup.
- **Cost:** The claim stays beside the manifest, as an export's does.
- **Test:** `ExportContract.uploadsAnOutputWithoutDeletePermission`

Found by an independent tester (a model) of the clients.
