# A command's long stderr or deep directory tree fails its job

- Found by: independent testers (models) of the limits and of the known issues.
- Symptom: 600 MB of warnings exceeded a disk budget of 200 MB. A command that left a path above 4,096 bytes failed after its success.
- Cause: The stderr went through a file that was never shortened. The working directory was deleted by whole paths.
- Fix: The stderr goes from its pipe to the bounded log. A deep directory is moved up before its content is deleted.
- Cost: A command that floods its stderr runs at the speed of the redaction.
- Limit: `pipeByKey` and batch functions list their working directories, and still fail for such a path.
- Test: `PipeTest.keepsNoFileOfTheStandardError`, `deletesATreeWhosePathsExceedTheLimit`
