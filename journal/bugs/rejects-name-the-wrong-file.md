# Rejects name the wrong file, or list a record twice

- Found by: an independent tester (a model) of the operators.
- Symptom: Behind a `pipe`, 72 of 100 rejects named another file. An exception of the function of `withHeaders` gave two rejects for one
  record.
- Cause: A reject named the file being read, although an earlier operator can delay records. Both steps of `withHeaders` used operators that
  reject.
- Fix: Each step has an `OperatorContext.Rejection`: by partition behind an operator with state, and forbidden in `withHeaders`, as
  documented.
- Cost: None.
- Test: `SideOutputTest.namesThePartitionOfARecordThatIsRejectedBehindAPipe`, `refusesARejectionByAFunctionThatFindsHeaders`
