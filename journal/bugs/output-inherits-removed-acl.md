# output_inherits_removed_acl

- **Symptom:** An output had the default ACL of its parent, which the owner had removed from the empty output directory.
- **Cause:** Copying attributes removes no inherited one.
- **Fix:** ACLs that the empty directory lacks are removed with `removexattr`.
- **Cost:** A native call.
- **Test:** `DirectoryContractTest.inheritsNoAclThatTheEmptyOutputDirectoryLacks`

Found by an independent tester (a model) of resume. Fixed.
