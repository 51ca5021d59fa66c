# The scan of a command exhausted the heap, and slowed each process

Found by an independent tester (a model) of 8fc4b25b, which caused both. 49 MB of text side files crashed every worker, and a sample sheet with 3,000 paths made a job 30 times slower.

- **Cause:** The words of every side file that `$1.txt` could name stayed in memory. Each listed file was hashed, and compared with each entry of its directory.
- **Fix:** A list of words counts as a table. The scan stops at 2 MiB of code, 256 side scripts, 256 paths in a text, or 256 MiB of files in a table.
- **Cost:** Beyond these limits, `--resume` runs the stage again.
- **Tests:** `ScriptCorpusTest.limitsTheTotalCodeOfSideFiles` and `tableOfManyOrLargeFilesPreventsReuse`.
