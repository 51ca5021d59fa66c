# output_directory_loses_its_permissions

- **Symptom:** An empty output directory with mode 700 had mode 755 after a job or `get`.
- **Cause:** The staging directory that replaces it had the default mode.
- **Fix:** The staging directory takes its mode and group before it is filled. Java cannot read POSIX ACLs, so they are not copied.
- **Cost:** None.
- **Test:** `DirectoryContractTest.keepsPermissionsOfAnEmptyOutputDirectory`

Found by an independent tester (a model) of resume. Fixed.
