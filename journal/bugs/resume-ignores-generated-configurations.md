# `--resume` ignored a file that a generated configuration names

- **Found by:** an independent tester (a model) of the clients. 0.3.0 had the bug too.
- **Symptom:** The function of `pipeByKey` wrote `params.conf` or `files.txt` with an absolute path. After an edit of that file, the resumed job published the earlier result.
- **Cause:** A generated file was examined only if it was a script, and only if an argument named it.
- **Fix:** The smallest generated texts, up to 1 MiB together, are examined, also if a side script names them.
- **Wrong guess:** The first fix limited each file alone. A tester (a model) of it exhausted a 512 MiB heap with 96 data files.
- **Cost:** In a job with retention, each process scans those texts, and the worker hashes the files that they name. Small generated data that names a directory, or over 256 files in all, makes the stage run again.
- **Test:** `ScriptCorpusTest.scansATextThatTheFunctionWrites`, `scansOnlyTheSmallestMebibyteOfGeneratedData`
- **Open:** Paths in larger generated data, or in the standard input, belong to [the reads that no scanned text names](resume-ignores-external-reads.md).
