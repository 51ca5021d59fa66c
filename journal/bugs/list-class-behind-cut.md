# A list loses its class behind a divided task's cut

- Found by: a review (by a model) of the journal.
- Symptom: A function that cast a record's list to its class failed only when the task was divided.
- Cause: Pieces decode every list to an `ArrayList`.
- Fix: A stage runs undivided once a list has a supertype that job code can name and that `ArrayList` lacks. The JDK's unmodifiable lists
  have none.
- Cost: Stages whose records at the cut hold a `LinkedList` or a library's list are not divided.
- Not fixed: Identity. A piece is decoded in another JVM, where the original object does not exist, and `==` cannot be told from the JVM's
  other reference comparisons without the types of its operands. The determinism rules require comparison by content.
- Test: `PieceCodecTest.refusesAListThatAFunctionCanCastToItsClass`
