# `pipeByKey` missed a background writer whose parent had just exited

- Found by: a developer (a model), from the code of the [wait for background processes](background-writer-output-is-truncated.md).
- Symptom: A run ended with 63 of 500 lines in its output file.
- Cause: A scan of `/proc` is not atomic. A listed process started a child and exited before its status was read, so the session appeared empty.
- Fix: The scan repeats for new process ids until none of them has exited.
- Cost: The end of a run can scan `/proc` more than once.
- Test: `PipeTest.waitsForBackgroundProcessesThatForkAndExit`.
