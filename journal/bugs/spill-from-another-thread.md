# Emitting from threads failed once the task spilled

Found by an independent tester (a model) of the operators: `WrongThreadException` in the documented use of a parallel stream.

- **Cause:** `SpillFile` mapped its runs in an arena that was confined to the thread of the first spill.
- **Fix:** A shared arena, which costs one handshake of the JVM's threads per spill file.
- **Test:** `EmittedRecordsTest.spillsRowsThatOtherThreadsEmit`.
