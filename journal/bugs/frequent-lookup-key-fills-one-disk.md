# A frequent key of a partitioned table fills one disk

- **Found by:** An independent tester (a model) of the clients.
- **Symptom:** A table above the broadcast limit had 3.6 MB in a key that 1,024 tasks requested. The job failed with a disk budget of 700 MiB.
- **Cause:** The key's one task of the stage `(responses)` writes each of its rows once per requesting task.
- **Fix:** A semi or anti join gets only the first row of a key. Jobs of earlier releases keep their responses, whose digests are recorded.
- **Test:** `PartitionedLookupTest.sendsOneRowOfAKeyToASemiOrAntiJoin`.
- **Open:** Lookups and other joins need all rows (`boundsTheResponsesOfOneTaskForAFrequentKey`). Dividing the key among tasks would only spread the same
  3.7 GB. A fix must store such a key once and broadcast it, which needs another input in the plan. It was not tried.
