# The output of an upgraded job depended on division

- **Found by:** An independent tester (a model) of recent fixes.
- **Symptom:** An unfinished job of 0.3.0 searched a list for a record with an array, and got -1 in 129 of 200 rows on three workers, as on 0.3.0.
- **Cause:** Such a job [gets copies only from pieces](record-identity-behind-cut.md), and `equals` compares arrays by reference.
- **Fix:** Its stage is indivisible if the record type at the cut contains an array.
- **Cost:** Each task of that stage runs on one slot, without stored progress.
- **Test:** `CutVersionTest.refusesToDivideRecordsWithArraysOfAnEarlierRelease`.
- **Open:** A comparison of other records with `==`. A fix would forbid every cut in those jobs, and was not tried.
