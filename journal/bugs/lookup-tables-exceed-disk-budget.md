# Lookup tables on disk exceed the disk budget

- Found by: an independent tester (a model) of workers.
- Symptom: Six tables of 60 MB took over 340 MiB on a worker with `--disk-budget 100m`.
- Cause: `MappedTable` deletes its files once they are mapped, so no measurement saw them. A broadcast table also kept its space until a
  garbage collection.
- Fix: The table reserves its bytes in the budget. It is unmapped, and the bytes are released, when the cache and its last task release it.
- Cost: A job whose tables exceed every worker's budget now fails, and the error names `--disk-budget`.
- Test: `ResourceLimitsIT.countsLookupTablesInTheDiskBudget`, `MappedTableTest.countsInTheDiskBudgetUntilTheCacheAndItsTasksReleaseIt`
