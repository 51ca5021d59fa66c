# The identity of an overlap join differs in every run

- Found by: an independent tester (a model) of the SQL fixes, when an existing test failed. No release has the bug.
- Symptom: 60 definitions of one query gave 59 different value digests for the stage that searches the intervals, so no later job could reuse it.
- Cause: Its function captured `KeyCalls`, whose references to the graph were transient. Identities cover transient fields too.
- Fix: Functions capture only `KeyCalls.KeyFunction`, which refers to no graph. The approximate aggregates had the same capture.
- Cost: None.
- Test: `DialectTest.changesTheStageIdentitiesWithTheQuery`
