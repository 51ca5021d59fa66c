# `submit` traverses a shared table for each stage that also captures its own record

- Found by: an independent tester (a model) of the clients. 0.3.0 does not compare aliasing.
- Symptom: 1,000 stages and a table of 60,000 rows took 65 CPU-seconds instead of 2.7.
- Cause: [A traversal is reused](aliasing-is-traversed-for-each-stage.md) only if all captured objects are the same.
- Fix: None. The stage's own record could refer into the table, so a digest per captured object would miss that aliasing.
- Test: `AliasDigesterTest.traversesASharedTableOnceBesideARecordOfEachStage` is expected to fail.
