# fstab_check_misses_symbolic_link

- **Symptom:** An upgraded 0.3.0 job without parts completed under a bare mount point that `/etc/fstab` names by a symbolic link.
- **Cause:** Only a configured mount point that was a textual prefix of the output was resolved.
- **Fix:** Every configured mount point is resolved, except those on unrelated mounted volumes.
- **Cost:** A configured link to an unresponsive file server blocks the check.
- **Test:** `MountTableTest.resolvesAConfiguredMountPointThatIsASymbolicLink`

Found by an independent tester (a model) of publication. Fixed.
