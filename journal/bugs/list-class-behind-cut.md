# A list loses its class behind a divided task's cut

- Found by: a review (by a model) of the journal.
- Symptom: A function that cast a record's list to its class failed only when the task was divided.
- Cause: Pieces decode every list to an `ArrayList`.
- Fix: A stage runs undivided once a list has a supertype that job code can name and that `ArrayList` lacks. The JDK's unmodifiable lists
  have none.
- Cost: Stages whose records at the cut hold a `LinkedList` or a library's list are not divided.
- Identity: see [record-identity-behind-cut.md](record-identity-behind-cut.md).
- Test: `PieceCodecTest.refusesAListThatAFunctionCanCastToItsClass`
