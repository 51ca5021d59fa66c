# `--resume` confused two large dependencies

Found by an independent tester (a model) of inputs. After a symlink changed to another index of over 256 MiB with an equal size and ctime,
a resumed job published stale rows.

- **Cause:** Only the size and ctime of such a file counted, and one `chmod -R` gives many files the same ctime.
- **Fix:** Its real path counts too.
- **Second fix:** After a `chmod` or an identical copy, as on every new machine, the resumed job failed. A file now counts by its content alone,
  which concurrent slots read once. Above 4 GiB, or 16 GiB in total, files that no argument names are not read, and the stage runs again.
- **Open, costs time only:** That rerun (`permitsReuseWithAnIndexOfFiveGibibytes`). Samples of the content miss an edit between them. The modification time
  differs after `cp`, and can be equal for two versions. A full read delays each new worker by hours for a database of which the command needs one page.
- **Tests:** `ProgramDigesterTest.coversTheTargetOfASymlinkToALargeIndex` and `acceptsAnIdenticalCopyOfALargeIndex`.
