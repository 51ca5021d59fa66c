# unmounted_volume_of_input_or_output

Found by an independent tester (a model) of the known issues. Fixed for volumes that `/etc/fstab` lists.

- **Symptom:** After a boot with `nofail`, a glob omitted a volume's files, and an output was written under the bare mount point. Both jobs completed.
- **Cause:** `MountTable.findBareMountPoint` was called only for jobs of releases before 0.4.0.
- **Fix:** Every job stalls before its output's marker is created, until the volume is mounted. A glob is refused if a listing is at or under such a mount point, or includes it.
  An entry with `noauto` does not count.
- **Second find:** An independent tester (a model) of the fix showed that `**` still omitted a volume behind a link in its tree, or whose entry has a link or an octal escape other than `\040`.
  The check now covers the links that the listing follows, and resolves and decodes the entry.
- **Third find:** `DIRECTORY/*/NAME` omitted a volume whose mount point did not exist, so that no listing had it. The wildcard is now matched against the configured mount points too.
- **Cost:** Two small files are read per listing pass. Only if a listed volume is not mounted, most directories are resolved, and the tree of `**` is listed once more.
- **Limit:** Nothing tells a bare mount point outside `/etc/fstab` from an empty directory.
- **Tests:** `MarkerCreatorTest.requiresTheConfiguredVolumeOfAJobWithoutParts`, `UnmountedVolumeTest`, `MountTableTest`
