# Latin-1 bytes in headers and BAM tags are replaced

- Found by: an independent tester (a model) of formats.
- Symptom: The samples `Müller` and `Möller` became one, and a BAM tag changed in a round trip.
- Cause: Headers and BAM strings were decoded with replacement characters.
- Fix: They are decoded strictly, as records of text files are.
- Cost: Such files are refused until they are converted.
- Test: `ExactRecordsTest.refusesLatin1InHeadersAndTags`
