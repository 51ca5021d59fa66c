# output_acl_widens_access

- **Symptom:** An empty output directory with a POSIX ACL was published without it, and the owning group got the access of the ACL mask.
- **Cause:** Only the mode was copied, whose group bits are the mask.
- **Fix:** The attempts and staging directories are created as copies of the output directory, with its extended attributes.
- **Cost:** A leader that runs as root also copies the owner.
- **Test:** `DirectoryContractTest.keepsAclOfAnEmptyOutputDirectory`

Found by an independent tester (a model) of the commit verification. Fixed.
