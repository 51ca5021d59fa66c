# One lasting error of the garbage collector stops every cache's expiry

- Found by: an independent tester (a model) of the operator's tools, by reading.
- Symptom: While the store denies the deletion of old jars, no task log, query result or cache entry is deleted.
- Cause: All steps of a collection shared one `try`.
- Fix: Each step, and each cache, has its own. A step that relied on an earlier one's confirmation of the leadership repeats it.
- Cost: One more probe of the decision log per collection.
- Test: `GarbageCollectionTest.continuesACollectionAfterALastingErrorOfOneStep`
