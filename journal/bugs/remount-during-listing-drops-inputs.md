# A short unmount during a submission drops input files

- Found by: an independent tester (a model) of the core. 0.3.0 has it too.
- Symptom: With the input's volume unmounted for 0.3 s while the leader expanded a glob, a job counted 15,841 of 20,000 lines and completed.
- Cause: An absent directory was listed as empty, and an entry that had vanished since `readdir` was skipped.
- Fix: A glob checks the device and inode of the last listed directory around each listing, and is refused if they have changed.
  A page of a listing starts again if its own directory has changed, and fails if a subdirectory has.
- Wrong guesses, shown by a tester (a model) of the first fix: It reported an unavailable store, so the client repeated the request and listed the bare mount point.
  It also checked only the root of a recursive listing, which missed a volume below it.
  A later tester (a model) showed that the check of subdirectories gave status 500 to 24 of 4,336 listings of `spotline store` beside deletions, so it now compares only the device.
  The same tester unmounted the target of a matched link, which is now refused as dangling.
- Replaced: These checks missed renamed directories and some mounts. [Changes by others](../changes-by-others.md) has the rule that replaced them.
- Rejected: Expanding every glob twice doubles the listing on NFS. Failing on any vanished entry refuses a directory in which a program renames temporary files.
- Cost: Four more `stat` calls per listed directory. A submission is also refused, and must be repeated, if a directory without a match is moved just while it is listed. An unmount that begins and ends between two consecutive system calls is still unnoticed.
