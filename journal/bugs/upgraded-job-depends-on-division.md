# The output of an upgraded job depended on division

- **Found by:** An independent tester (a model) of recent fixes.
- **Symptom:** An unfinished job of 0.3.0 searched a list for a record with an array, and got -1 in 129 of 200 rows on three workers, as on 0.3.0.
- **Cause:** Such a job [gets copies only from pieces](record-identity-behind-cut.md), and `equals` compares arrays by reference.
- **Fix:** Such a job has no pieces: the first one makes its stage indivisible. A first fix did that only for record types with an array, and missed `==`.
- **Options:** A search of the bytecode for comparisons would spare most stages, but cannot see into the JDK or a library.
- **Cost:** Each task of a stage without runs uses one slot, without stored progress, until that job ends.
- **Test:** `CutVersionTest.divisionKeepsReferenceEqualityOfAnEarlierRelease`, which replaces `dividesOtherRecordsOfAnEarlierRelease`.
