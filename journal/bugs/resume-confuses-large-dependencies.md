# `--resume` confused two large dependencies

Found by an independent tester (a model) of inputs. After a symlink changed to another index of over 256 MiB with an equal size and ctime,
a resumed job published stale rows.

- **Cause:** Only the size and ctime of such a file counted, and one `chmod -R` gives many files the same ctime.
- **Fix:** Its real path counts too.
- **Open:** After a `chmod` or an identical copy, the resumed job fails and names the `--rerun` to add. A digest of the content
  accepts both, but was removed because it delays the command until the whole file is read.
- **Tests:** `ProgramDigesterTest.coversTheTargetOfASymlinkToALargeIndex` and `acceptsAnIdenticalCopyOfALargeIndex`.
