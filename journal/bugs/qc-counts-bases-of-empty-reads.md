# An empty read counts as one base

- Found by: an independent tester (a model) of formats.
- Symptom: `baseCount` of the sequencing example was too high.
- Cause: It took the length of `*`.
- Fix: `SamRecord.countBases`.
- Cost: None.
- Test: `SequencingPipelineTest`
