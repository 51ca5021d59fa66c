# Cached lookup tables filled the disk budget without end

Found by an independent tester (a model) of resume and joins, before the release of [the change that counts those tables](lookup-tables-exceed-disk-budget.md).
Two tasks that each fit built seven tables together. Both were aborted, and every retry found the disk full.

- **Cause:** a table stayed reserved for as long as any stage read it, also without a running task.
- **Fix:** a full disk evicts the tables of which no task has a view, after the unused side files. The next task builds them again.
- **Cost:** on a full disk, a table can be built more than once.
- **Test:** `MappedTableTest.isEvictedOnlyWithoutAViewAndThenBuiltAgain`.
