# `--resume` ignored a file that a generated configuration names

- **Found by:** an independent tester (a model) of the clients. 0.3.0 had the bug too.
- **Symptom:** The function of `pipeByKey` wrote `params.conf` or `files.txt` with an absolute path. After an edit of that file, the resumed job published the earlier result.
- **Cause:** A generated file was examined only if it was a script, and only if an argument named it.
- **Fix:** The smallest generated texts, up to 1 MiB together, are examined, also if a side script names them.
- **Wrong guess:** The first fix limited each file alone. A tester (a model) of it exhausted a 512 MiB heap with 96 data files.
  It also missed subdirectories and files that a generated script names, and took the sequences in generated rows for variables, which slowed jobs and prevented reuse beyond 256 keys.
  Generated text without an operator is now data, in which only paths count.
  Two later testers (models) showed that `sort in > out` then was data, and that GTF files, which start with `#!`, were scripts without a limit on their sum and exhausted the heap.
  A redirection, `~/` and `/*` are now operators, a shebang needs a slash, and the scripts have one limit. A generated module that is imported by its stem is still missed.
  They also showed that VCF chunks used up the limit, so that a configuration was skipped, and that a path inside the working directory failed an unchanged resumption.
  Genomic files no longer count, a skipped file of up to 64 KiB makes the stage run again, and those paths are ignored.
  Generated JSON rows still count as code, which prevents reuse beyond 256 keys. Treating them as data would miss generated commands.
- **Cost:** In a job with retention, each process scans those texts, and the worker hashes the files that they name. Small generated data that names a directory, or over 256 files in all, makes the stage run again.
- **Test:** `ScriptCorpusTest.scansATextThatTheFunctionWrites`, `scansOnlyTheSmallestMebibyteOfGeneratedData`, `scansAGeneratedTextInASubdirectoryOrBehindAnother`, `takesNoWordOfGeneratedRowsForAVariable`, `neverOmitsASmallConfigurationBesideGeneratedChunks`, `ignoresAnAbsolutePathInsideTheWorkingDirectory`
- **Open:** Paths in larger generated data, in a generated file that only a wildcard or an installed script names, or in the standard input, belong to [the reads that no scanned text names](resume-ignores-external-reads.md).
