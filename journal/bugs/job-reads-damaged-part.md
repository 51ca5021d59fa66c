# job_reads_damaged_part

- **Symptom:** A job reads a part of a committed output that was damaged at the same length, and completes with a wrong result. `get` and `export` refuse the part.
- **Cause:** The submission compares only lengths with the manifest. Tasks read ranges, and the XXH3 of a file cannot be combined from those of its ranges.
- **Open:** No fix was attempted. It needs a digest per block, which changes the manifest and misses existing outputs, or a second read of each whole file. At the submission, that read would pass the entire input through one process.
- **Test:** `DamagedOutputTest.refusesADamagedPartOfEqualLength` is expected to fail.

Found by an independent tester (a model) of the clients.
