# concurrent_puts_mix_outputs

- **Symptom:** Two overlapping uploads of different outputs both succeeded, and a job read a mixture.
- **Cause:** All uploads had the same empty claim, and replaced any object.
- **Fix:** An upload takes the claim of an export, which names the commit. It checks the claim before each file, and creates every object conditionally.
- **Second fix:** At first, files over 4 MiB and existing objects were written unconditionally, so a paused upload replaced those of a later output. An existing object is now compared, and that version is replaced if it differs.
- **Cost:** More requests per file of an output. After an interrupted upload, another output needs an emptied destination. If the destination of a running upload is deleted and reused, its files in flight can still appear under names that the new output lacks; globs refuse them. A repeated upload downloads the existing files instead of uploading them.
- **Test:** `ExportContract.refusesToUploadAnotherOutputDuringAnUpload`, `leavesALaterUploadUnchangedAfterAPause`, `replacesADifferentFileInARepeatedUpload`

Found by an independent tester (a model) of the clients. Fixed. The second fix first failed on the sharded store, because of [another bug](sharded-store-repeats-local-files.md).
