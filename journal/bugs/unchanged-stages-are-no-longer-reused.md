# unchanged_stages_are_no_longer_reused

- **Trigger:** `--resume` of a script that uses `dirname` and a data file, removes an extension beside a directory with a named file's stem, or names over 2 MiB of tables with URLs; or of a function that reads a file on a worker where another stage has read a changed file or listed a directory.
- **Symptom:** That stage must run again, even if it is unchanged.
- **Cause:** `DerivedNames.listKeys` combines any parent lookup with any data file, a stem matches directories, and lines with URLs count as scripts. A task that reads a file inherits the reads of earlier tasks on its worker. The test covers only the stem.
- **Fix:** None. A script can reach `hg38_star_index/` as `${FASTA%.fa}_${TOOL}_index`, and any file below a data file's directory through `dirname`. Each of these reruns is what prevents a stale reuse in such a script, and the text does not tell the two kinds apart.
- **Test:** `ScriptCorpusTest.permitsReuseBesideADirectoryWithTheStemOfANamedFile`, marked as expected to fail.

Found by an independent tester (a model) of stage reuse. Open.
