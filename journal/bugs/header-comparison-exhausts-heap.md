# Comparing a glob's headers exhausts the heap

- Found by: an independent tester (a model) of the clients.
- Symptom: 34 BAM files with 400,000 contigs crashed every worker with a heap of 512 MiB. Release 0.3.0 read them.
- Cause: The comparison parsed 32 headers at once, whatever their size.
- Fix: 16 concurrent reads stop after 1 MiB each. The task's thread reads larger headers one at a time.
- Cost: The first MiB of a large header is read twice.
- Test: `ReferenceSequencesTest.readsLargeHeadersInSequence`
