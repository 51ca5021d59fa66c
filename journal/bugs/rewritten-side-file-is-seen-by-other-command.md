# A command reads a side file that another one is rewriting

- Found by: an independent tester (a model) of reuse.
- Symptom: Under root, one command ran `gzip -dc genome.fa.gz > genome.fa`. A concurrent one counted 0 of 100 contigs, and its output was committed.
- Cause: All commands have hard links to one copy. After a write, the check compared only the present bytes, which were the same again.
- Fix: Any write or truncation that inotify reports makes the copy damaged, for every command that has used it.
- Options: A private copy costs gigabytes per command, and a read-only mount needs privileges.
- Cost: A script that always rewrites a side file now fails its job, as it does without root. It must delete the file first.
- `chmod` and `touch` were visible to concurrent commands too. The tracer now replaces the command's link by a copy before such a call (`PrivateCopies`), which costs one copy of that file per command.
  Failing those commands was rejected, since `chmod +x tool` and `touch index` are common. Discarding the concurrent ones needs a retry, which a local run lacks.
- Limit: A change through a descriptor that is open for reading, and a write through a mapping that is undone again, remain visible. A copy at each `O_RDWR` would cover the second, but SQLite opens a database that way only to read it.
- Test: `SideFilesTest.discardsTheOutputOfACommandThatModifiesAFile`, `hidesAChangeOfTheModeOrTimeFromConcurrentCommands`
