# A command reads a side file that another one is rewriting

- Found by: an independent tester (a model) of reuse.
- Symptom: Under root, one command ran `gzip -dc genome.fa.gz > genome.fa`. A concurrent one counted 0 of 100 contigs, and its output was committed.
- Cause: All commands have hard links to one copy. After a write, the check compared only the present bytes, which were the same again.
- Fix: Any write or truncation that inotify reports makes the copy damaged, for every command that has used it.
- Options: A private copy costs gigabytes per command, and a read-only mount needs privileges.
- Cost: A script that always rewrites a side file now fails its job, as it does without root. It must delete the file first.
- Limit: A write through a mapping that is undone again, a `chmod` and a `touch` remain visible to concurrent commands.
- Test: `SideFilesTest.discardsTheOutputOfACommandThatModifiesAFile`
