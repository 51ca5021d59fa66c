# partial_directory_output_is_read

- **Symptom:** A job completed on a directory output with an absent, truncated or additional part, as after an interrupted copy. `put` published such an output.
- **Cause:** Globs consulted manifests only on S3.
- **Fix:** They do so for directories too. Unlisted local files can be read apart from the listed ones, because users derive files there.
- **Cost:** Each glob reads the enclosing manifests. To read edited parts, delete the manifest.
- **Test:** `DirectoryContractTest.refusesAGlobThatContradictsTheManifest`, `ExportContract.refusesToUploadAnOutputThatLacksAFile`

Found by an independent tester (a model) of the clients. Fixed.
