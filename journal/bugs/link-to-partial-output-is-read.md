# link_to_partial_output_is_read

- **Symptom:** A glob through a symbolic link to `OUTPUT/NAME` read an output that lacked a file.
- **Cause:** Manifests were searched only in the ancestors of the path as written.
- **Fix:** `Globs` also searches the ancestors of the real path of each listed directory.
- **Cost:** One path resolution per local directory.
- **Test:** `DirectoryContractTest.appliesTheManifestThroughASymbolicLink`

Found by an independent tester (a model) of the commit. Fixed.
