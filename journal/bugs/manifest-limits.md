# manifest_limits

Found by an independent tester (a model) of the limits. Fixed.

- **Symptom:** 520 samples that wrote parts in branches failed at the commit, after all their work, for "outputs by key" that they did not have.
  A job with 700,000 parts completed, and its manifest of 272 MB then counted as absent.
- **Cause:** The writer limited only listed files, to 100,000, and a branch's parts are listed files. The reader limited bytes, and took a larger manifest for another program's.
- **Fix:** There is one limit, on the writer: 256 MiB of entries, whatever their kind. The night's 321,600 parts count as 75 MB. The reader has no limit, and parses the entries as a stream.
  The submission adds up the parts that the plan determines, and refuses with the full size.
- **Measured:** 1,600 samples of 20 GiB, sparse, committed their 321,600 parts to a directory in a job of 290 s, in one run on a busy machine.
- **Limits:** The counts of keys, and of tasks after a shuffle, depend on the data, so a job that exceeds the limit through them still fails at its commit, by name.
  Estimating them from the sources would refuse valid jobs, since most shuffles shrink their input. A later job's sources are still limited to 250,000 files.
- **Option:** A manifest in several objects would have no limit, but would break other tools' readers, and the leader holds every entry anyway.
- **Tests:** `OutputManifestTest`, `ManifestLimitTest`, `AssembledFilesContract.refusesADamagedListAndTooManyFiles`
