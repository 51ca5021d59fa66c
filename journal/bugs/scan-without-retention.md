# Workers hashed the files of commands for a job that retains nothing

- **Found by:** an independent tester (a model) of c4597843.
- **Symptom:** With `--retain 0`, a job whose command was `basename S0.vcf .vcf` took 40 s on a loaded machine, because its worker hashed 12 GiB of `S0_R*.fastq`.
- **Cause:** Every process of a command was scanned, although only a later `--resume` of the job reads the digests.
- **Fix:** `JobDefinition.retains_nothing` disables the scan. That includes `run` without `--state-directory`. A resumed job checks its reused stages against the old job's digests, so it needs none of its own.
  A job that an earlier release accepted lacks the field, and is scanned.
- **Cost:** None.
- **Tests:** `ResumeIT.jobWithoutRetentionDigestsNoFileOfItsCommands` and `resumedJobWithoutRetentionChecksItsPrograms`.

## Open

A job with retention, which is the default of `submit`, still hashes those files (`ScriptCorpusTest.ignoresAnUnreadFileWithTheStemOfANamedOne`). The same removal of an extension can name
the prefix of an index, so omitting them would reuse stale stages.
