# Task log lines are lost

- Found by: an independent tester (a model) of the workers.
- Symptom: After one job had closed `System.out`, later jobs logged nothing. A script that wrote to `/dev/stderr` lost two of five lines.
- Cause: All jobs shared one closeable `PrintStream`. A command's stderr was a regular file, which each such redirection truncated.
- Fix: Closing the shared stream only flushes it. A command's stderr is a pipe, which a `cat` copies to the file.
- Cost: One more process per command, and 1 s for a command that leaves a background process with its stderr.
- Test: `AttemptLogTest.logsAfterAJobHasClosedTheStandardStream`, `CommandIsolationTest.keepsLinesThatAreRedirectedToDevStderr`
