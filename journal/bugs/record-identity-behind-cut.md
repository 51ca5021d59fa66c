# A function that compares records with `==` gives another result in a divided task

- Found by: a review (by a model) of the journal.
- Symptom: `row == sentinel` was true for the head's records, and false for those of pieces.
- Cause: A piece is decoded to new objects, possibly in another JVM.
- Fix: The client searches the job's own code behind each cut for `IdentityHashMap` and for reference comparisons, except those of enums and
  classes and the fast path of `equals`. The leader does not divide such a stage into pieces. Runs are unaffected.
- Second fix: An independent tester (a model) found that a captured `IdentityHashMap` was missed, that the leader first divided the task and then
  restarted it, and that some enum comparisons counted. Captured values, both operands and the scopes of variables are examined now.
- Cost: Those stages run undivided, also if the comparison is harmless.
- Limit: A comparison inside the JDK or a library, such as `equals` of an array, is not found. The determinism rules forbid it.
  `PieceCodecTest.keepsTheIdentityOfARecordThatALibraryCompares` shows the wrong output, and is expected to fail.
- Test: `PieceCodecTest.keepsTheIdentityOfARecord`, `dividesAFunctionThatComparesEnums`, `TaskDivisionTest.requestsNoSplitOfAStageThatComparesReferences`
