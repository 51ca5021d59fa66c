# One worker needs room for a whole named file

- Found by: an independent tester (a model) of formats.
- Symptom: A file of 400 MB from 400 tasks failed on workers with 650 MB.
- Cause: Small segments stayed in the shuffle up to 1 GiB per file, and the assembler spilled them twice.
- Fix: The limit is 64 MiB. Jobs of earlier releases keep theirs, for their digests.
- Cost: A PUT and a GET for each further segment below 5 MiB; one task issues the GETs in sequence.
- Test: `FileSinkTest.boundsInputOfAssembler`
