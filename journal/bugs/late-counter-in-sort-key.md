# A counter that is created after `sortBy` counts each record twice

- Found by: an independent tester (a model) of operators.
- Symptom: A sort key used a counter through a field, and the counter reported 20 for 10 records instead of failing the task.
- Cause: `UncountedFunctions` wrapped a function only if the job had a counter when the operator was defined.
- Fix: It wraps these functions in every job.
- Cost: A thread-local update per call of a sort key, `emitKeys`, `withHeaders` and the comparator of `topByKey`. Not measured.
- Test: `LateCounterTest`
