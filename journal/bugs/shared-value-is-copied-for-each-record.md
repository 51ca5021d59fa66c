# A value that many records share was copied for each of them

- **Found by:** An independent tester (a model) of recent fixes.
- **Symptom:** A million records that share a list of 20,000 records, or an array of 1 MB, were unfinished after 45 s.
- **Cause:** The [copy at the cut](record-identity-behind-cut.md) spared only values of over 2^20 elements.
- **Fix:** `CopyBudget` ends a task's copying once its large records exceed its share of 4 GiB per stage and mostly repeat earlier values.
  It decides by content alone, so a head and an undivided task stop at the same record. A divided task then makes the stage indivisible.
  On a loaded machine the two jobs took 21.5 s and 19.8 s, and on 0.3.0 14.1 s and 22.3 s (one run each).
- **Options:** Reusing one copy is still quadratic: a function may refill an array that it has emitted, so each record needs a comparison.
  Passing every large original forbids [large records in pieces](one-large-record-disables-division.md), since no attempt can tell whether a value is shared.
  A lazy view would cover lists but not arrays, and slow each scan.
- **Cost:** 1 to 4 s of copying per such stage. Beyond the budget the stage is undivided: 4,000 records of 4 ms with that list took 32 s on four
  workers, and 11 s on 0.3.0. The copying can provoke a useless division: 12,000 records with that array took 10.8 s on four workers, 2 s on one,
  and 0.2 s on 0.3.0. Measuring each record raised the compute time of a trivial job with 10 million nested records from 4.8 s to 7.0 s.
- **Tests:** `CopyBudgetTest`, `PieceCodecTest.copiesASharedArrayABoundedNumberOfTimes` and `refusesTheDivisionOnceAnUndividedTaskPassesOriginals`.
- **Open:** Records below 16 KiB have no budget. Another independent tester (a model) measured 33.5 s for 3 million records that share 200 strings,
  and 1.6 s on 0.3.0. A lower threshold would make more stages indivisible. `copiesASharedArrayAtMostOnce` is still expected to fail.
