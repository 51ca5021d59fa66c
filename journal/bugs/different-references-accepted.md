# Files of different references are read together

- Found by: an independent tester (a model) of formats.
- Symptom: chr2 of GRCh37 and of GRCh38 were mixed if the first file listed only chr1.
- Cause: Each header was compared with that of the first file only.
- Fix: The task of the first file also compares all later headers with each other (`FileSplit.listLaterFiles`). The leader runs no format, and a comparison in every task would be quadratic.
- Cost: One task reads every file's header, 16 at a time, and its message lists all files. The first fix read them in sequence, which an independent tester (a model) measured as 44 s for 800 files at 50 ms of latency (`ReferenceSequencesTest`).
- Test: `ExactRecordsTest.comparesContigThatFirstFileLacks`
