# A job reads a damaged part of a committed output

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** A job read a part that was damaged at the same length, and completed with a wrong result. `get` and `export` refused the part.
- **Cause:** The submission compared only lengths with the manifest.
- **Fix:** Each split carries its file's digest from the manifest. The task with a file's first split verifies the whole file before it emits a record
  (`InputVerifier`), so the stage cannot complete on damaged input. Side files and loaded files are verified too. The other attempts of a divided task do not repeat it.
- **Rejected:** A digest per block would miss existing outputs. Verification at the submission would pass all input through one process.
- **Cost:** Such input is read twice, except for what the task has prefetched. One task reads all of a large named file, as the leader did to publish it.
- **Limit:** `loadHeaders` reads only the start of each file, so it verifies nothing unless the job also reads the records. BGZF has checksums of its own.
- **Test:** `DamagedOutputTest`, which now runs jobs instead of opening the object.
