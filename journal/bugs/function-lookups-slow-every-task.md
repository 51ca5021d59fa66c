# A function that looks up one file per task slowed every task

Found by an independent tester (a model) of full-size runs. Fixed, except for the CPU time below.

- **Symptom:** 1,024 tiny tasks took 6.2 s instead of 0.9 s, and uploaded 13.7 MB.
- **Cause:** A task's record has every file that its JVM has looked up, since another task can have filled a cache. So each task uploaded a longer record, and waited for that in its slot.
- **Fix:** From the ninth record of a series, the repeated files form blocks that later records include, and the upload runs in the background. One worker still confirms a record with all of its blocks.
  A task compares the absent files of one directory with one listing.
- **Options:** Several records per task need no new field, but a cache confirms each record by itself, so two workers could each confirm a half. Recording only a task's own lookups would miss a cache.
- **Measured:** 1.1 MB, and 4.3 s beside 1.8 s with equal paths, on a loaded machine.
- **Cost:** If a worker vanishes between such a result and its upload, the stage or branch is not reused. Each task still compares all earlier lookups of its JVM, at most 10,000, which is the remaining difference.
- **Tests:** `DependencyStoreTest.storesGrowingRecordsInLinearSpaceAndMissesNoneOfTheirFiles`, `RecordCopierTest.copiesTheIncludedRecords`
