# Pieces and runs bypass the checks for a signal and for the JVM's shutdown

- Found by: an independent tester (a model) of the worker's fixes.
- Symptom: A `pipe` with several batches, whose script exits with 0 on SIGTERM, completed without 2 of 400 lines after a signal to all of a
  worker's processes. A job whose shutdown hook deletes its table completed with 3 to 18 wrong rows of 1,200 after another job's `System.exit`.
- Cause: Both checks ran only at the end of an attempt. A piece or run is reported earlier, and outlives the attempt's failure.
- Fix: Each layer has one exit for results. `TaskContext.checkResult` precedes every piece, run and final result. `WorkerJob.postResult`, which
  every result of a job thread passes, blocks during a shutdown. Parts are uploaded after both, and only checked records refer to segments.
  Discarding the pieces of a failed attempt would be too late, because consumers may have read them.
- Cost: An attempt that has run a command waits 200 ms per piece or run. These are at least 1 s apart.
- Test: `CommandIsolationTest.storesNoPieceAfterASignalToAllProcesses`, `ShutdownHookIT.discardsThePiecesThatEndAfterAnotherJobCalledExit`
