# `pipeByKey` commits a file that a background process still writes

- Found by: an independent tester (a model) of the clients.
- Symptom: `tee >(SLOW_FILTER > out.txt)` gave 98 of 300 lines.
- Cause: A run ended with the command's stdout, which the writer did not hold.
- Fix: A run of `pipeByKey` lasts until the command's session has no process. An [idle one](background-process-blocks-pipe-by-key.md) fails the task.
- Rejected: Waiting for the end of stderr misses a writer that redirects it.
- Cost: One scan of `/proc` per key. A command that leaves a server running must now start it with `setsid`.
- Test: `PipeTest.waitsForABackgroundProcessThatWritesAFile`, `killsIdleBackgroundProcessThatCouldWriteAFile`
