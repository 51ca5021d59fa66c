# A frequent key of a partitioned table fills one disk

- **Found by:** An independent tester (a model) of the clients.
- **Symptom:** A table above the broadcast limit had 3.6 MB in a key that 1,024 tasks requested. The job failed with a disk budget of 700 MiB.
- **Cause:** The key's one task of the stage `(responses)` writes each of its rows once per requesting task.
- **Fix:** A semi or anti join gets only the first row of a key. Jobs of earlier releases keep their responses, whose digests are recorded.
- **Test:** `PartitionedLookupTest.sendsOneRowOfAKeyToASemiOrAntiJoin`.
- **Open:** Lookups and other joins need all rows (`boundsTheResponsesOfOneTaskForAFrequentKey`). Dividing the key among tasks would only spread the same
  3.7 GB. A fix must store such a key once and broadcast it, which needs another input in the plan. It was not tried.
- **Considered, not built:** The summary bucket of the responses could hold such a key once, since every task can read it. But every lookup would get
  another input, which the validator, the rules of conditional stages and the simulator reject or ignore. And no threshold is harmless: if only keys that
  half of 1,024 tasks request are shared, 511 requests still write 1.8 GB; with a low threshold, every task loads most of a table that is too large to
  broadcast, which can fail jobs that complete today.
