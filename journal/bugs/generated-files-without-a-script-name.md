# `--resume` misses paths behind a generated file that is no recognized script

- Found by: an independent tester (a model) of the scan of generated files. 0.3.0 is stale too.
- Symptom: A stage was reused after an edit of a file that a generated Makefile, `. ./settings`, `panel_*.txt` or `cd` led to.
- Cause: A generated file without a script's extension or `#!/` names no further generated file, and is data unless it has an operator. `#!bash` counted as a shebang before 9ad9851f.
- Fix: None was attempted.
- Test: `ScriptCorpusTest.scansAFileThatAGeneratedMakefileIncludes` is expected to fail.
