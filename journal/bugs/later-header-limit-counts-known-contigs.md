# The limit of later headers counts contigs of the first file

- Found by: an independent tester (a model) of formats.
- Symptom: A later header that repeated the first file's 15,000 contigs failed the job. `LN:09` conflicted with itself.
- Cause: A definition was reported also after it had matched the first file, and only first headers had parsed lengths.
- Fix: A matching definition is not reported, and a length loses its leading zeros.
- Test: `ExactRecordsTest.acceptsALargeLaterHeaderThatRepeatsTheFirstFile`, `ignoresLeadingZerosOfALengthInALaterHeader`
