# A function that compares records by reference gives another result in a divided task

- Found by: a review (by a model) of the journal. An independent tester (a model) found cases that the first fix missed.
- Symptom: `row == sentinel` was true for the head's records, and false for those of pieces. So was `equals` of a record with an array.
- Cause: A piece is decoded to new objects, possibly in another JVM, while the head passed on the originals.
- First fix, removed: A search of the job's bytecode for reference comparisons, which forbade the division. It could not see into the JDK or a library.
- Fix: `CutOperator` passes a deep copy of every record across the cut: in heads, for pieces, in undivided tasks and in `LocalRunner`. Which references
  of a copy are equal depends only on its content. A record without an equivalent copy passes unchanged, and makes the stage indivisible as before.
  Tasks that end in runs have no pieces, and copy nothing.
- Regressions, found by an independent tester (a model): A contig that many records share was copied for each, and an unfinished job of 0.3.0 changed its
  bytes. See [shared values](shared-value-is-copied-for-each-record.md) and [upgraded jobs](upgraded-job-depends-on-division.md).
- Options: Encoding and decoding each record would also copy the bytes of strings. No encoding can preserve the identity of a captured object.
- Cost: `row == sentinel` is always false behind the cut; the determinism rules have always forbidden it.
  Median compute time of 3 runs on 4 cores of a loaded machine: `AggregationJob` with 30 million rows 18.8 s before and 21.7 s after,
  the `small` nightly pipeline 39.0 s and 36.0 s. Runs of one build differed by up to 36%.
- Tests: `PieceCodecTest.comparesReferencesAsAnUndividedTaskDoes` and `deduplicatesRecordsWithArraysAsAnUndividedTaskDoes`.
- A later defect: SQL's rows were exempted from the copy by their package, `io.spotline.query`, which a job can use too. They now also need `ACC_SYNTHETIC`, which no source code can
  set or refer to. Refusing the package would have needed the same proof of a jar's origin, and dropping the exemption costs 3% of TPC-H.
  Tests: `PieceCodecTest.copiesAJobsOwnRecordInThePackageOfQueries` and `GeneratedRowsTest`.
