# `includeHeader()` emits a fragment of a later header at a split boundary

- Found by: an independent tester (a model) of the clients.
- Symptom: 5 of the 24 header items of concatenated VCF files lacked contigs and samples.
- Cause: Each split collected only its own header lines.
- Fix: Consecutive header lines belong to the split of the record before them, which reads them to their end.
- Cost: A split reads one more line.
- Test: `HeadersTest.emitsWholeLaterHeaderAtEverySplitSize`
