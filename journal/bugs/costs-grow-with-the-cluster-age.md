# A self-repair slows with the cluster's age, and the lease leaves versions

- **Found by:** An independent tester (a model) of operations.
- **Symptom:** A self-repair listed every decision ever written, four times: 20,000 pages after a year. In a versioned bucket, the lease left 17,280 versions per day.
- **Cause:** Without a hint, `DecisionLog.readLastEntry` listed the log. Nothing deleted the lease's versions.
- **Fix:** Entries are consecutive and never deleted, so a log with an entry 4,096 is searched by doubling and bisection, in about 60 requests. Shorter logs are listed as before, and so is one in which the search ends
  at an emptied entry, or before a gap that 12 further probes detect. A replay reads its entries concurrently. The leader deletes the lease's noncurrent versions after every tenth renewal, on another thread.
- **Options:** Deleting old entries would shorten the listing, but a paused leader or `recover` could then claim a deleted number, so the empty objects stay. Deleting the lease before a renewal would leave it absent for a while.
- **Measured** once each, with three coordinators that have lost their disks, on the stand-in store and a loaded machine: 29.2 s with 100 entries, and 30.5 s with 5,256,000, of which 20 s are the wait for the lease.
  Before the fix, 200,000 entries were not repaired within 240 s; that store reads its whole directory for each page, so S3 would be faster.
- **Cost:** If an operator deletes recent entries from the middle of a long log, and the gap is longer than what follows it, the search can end at the gap. A year still leaves 5 million empty objects, which a backup or the cluster's deletion lists.
- **Tests:** `DecisionLogTest`, `MinioContractTest.deletesEveryVersionInAVersionedBucket`.
