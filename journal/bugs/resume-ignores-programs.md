# `--resume` ignored changed programs

Found by an independent tester (a model) of resume. A job reused the rows of an old script that `runCommand` named, or that a command
named in a class path, in quotes or after a redirection. A review found two more gaps: only the first 256 MiB of a file counted, and a
new leader did not learn the programs behind copies and runs.

- **Cause:** A task digested only the words of `Command.create`, with one reading of the shell's syntax. The leader kept those digests
  in memory, apart from the partitions.
- **Fix:** Each started process records the files that any reading of its arguments names. The digests are part of the side output,
  which already travels with pieces, runs and copies. Two versions of a file, or over 256 files, rerun the stage.
- **Options:** Collecting paths from the function's constants would miss the computed ones.
- **Cost:** A worker's JVM reads each named file once in full, and each process start looks up its words. The leader holds the digests
  for each partition until the stage completes.
- **Tests:** `ResumeIT.changedProgramInTheArgumentsOfRunCommandFailsTheJob`, `ProgramDigesterTest` and `ProgramVersionsTest`.
