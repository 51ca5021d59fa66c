# The examples refuse an index of `bwa index -6`

- Found by: an independent tester (a model) of formats.
- Symptom: No file matched `genome.fa.[abps]*`.
- Cause: Its files end with `.64.bwt` and so on.
- Fix: The glob includes them.
- Cost: None.
- Test: `SequencingInputsTest.findsIndexWith64Suffix`
