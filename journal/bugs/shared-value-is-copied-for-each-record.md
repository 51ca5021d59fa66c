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

## Small records that share a list

- **Found by:** Another independent tester (a model).
- **Symptom:** 3 million records that share 200 strings took 33.5 s, and 1.6 s on 0.3.0.
- **Cause:** Records below 16 KiB had no budget, although a list is copied element by element.
- **Fix:** Records from 1 KiB count, and a list from 1 KiB can be a repetition. Strings and arrays keep the threshold of 16 KiB, because their
  copies are cheap. While small records differ, only one in 16 is hashed.
- **Result:** Measured compute time in seconds, of three alternating runs on two workers, at a load average of 100 to 220. The outputs were equal.

  | Records | 0.3.0 | Before | After |
  | --- | --- | --- | --- |
  | 3 million that share 200 strings | 3.6, 3.3, 2.3 | 30.6, 34.7, 18.0 | 12.3, 9.4, 6.8 |
  | 20 million of those | 6.7, 7.3, 3.3 | not run | 10.8, 11.1, 10.5 |
  | 5 million with distinct lists of 40 strings | 4.7, 4.2, 3.8 | 18.9, 12.9, 15.7 | 20.9, 14.7, 19.2 |

- **Cost:** 11 to 22% in the last row. More stages become indivisible, and a head finds that out only when it reaches the pieces: one task with
  600,000 such records and an expensive `map` took 42 s on three workers and 22 s on one, with equal bytes, also for `==`.
- **Test:** `PieceCodecTest.copiesAShortSharedListABoundedNumberOfTimes`, `CopyBudgetTest`.
- **Open:** The first 4 GiB are still copied, so `copiesASharedArrayAtMostOnce` is expected to fail. One copy for all records of equal content would
  alias distinct accumulators, and give wrong sums. One copy for all records with the same reference needs identity across a piece's boundary, which
  no attempt has. A smaller budget would forbid the division of more stages with few, expensive records.
