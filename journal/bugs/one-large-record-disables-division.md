# One record over 1 MiB made its stage run again undivided

- **Found by:** An independent tester (a model) of recent fixes.
- **Symptom:** With one record of 1.2 MB among 400, a stage took 20.7 s on four slots, and 4.5 s on 0.3.0.
- **Cause:** The cut did not copy values of over 2^20 elements, in case they were shared, so pieces had to refuse them.
- **Fix:** [A budget](shared-value-is-copied-for-each-record.md) bounds the copying instead of that length. The stage takes 4.8 s.
- **Cost:** The limit is 64 MiB of estimated heap, because a copy doubles it. That of 0.3.0 was 64 MiB of encoded bytes.
- **Tests:** `PieceCodecTest.dividesAStageWithOneLargeRecord`, `copiesALargeSharedArrayInDividedAndUndividedTasks` and `SortTest.shufflesRecordsThatExceedEveryBuffer`.
