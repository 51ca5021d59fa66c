# concurrent_puts_mix_outputs

- **Symptom:** Two overlapping uploads of different outputs both succeeded, and a job read a mixture.
- **Cause:** All uploads had the same empty claim, and replaced any object.
- **Fix:** An upload takes the claim of an export, which names the commit. It checks the claim before each file, and creates objects up to 4 MiB conditionally.
- **Cost:** More requests per file of an output. After an interrupted upload, another output needs an emptied destination. If the destination of a running upload is deleted and reused, its larger files in flight still replace the new ones.
- **Test:** `ExportContract.refusesToUploadAnotherOutputDuringAnUpload`

Found by an independent tester (a model) of the clients. The reused destination is open (`ExportContract.leavesALaterUploadUnchangedAfterAPause`).
Creating every object conditionally, and deleting an existing one that differs, passed that test. It was not kept, because a repeated
upload then failed on the sharded store with `ObjectChangedException`.
