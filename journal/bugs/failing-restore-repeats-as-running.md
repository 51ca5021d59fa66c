# A failing restore was repeated without end, as `running`

Found by an independent tester (a model) of recovery, with one checkpoint object that the store answered with 403 or 500, and with survivors whose disks were full.

- **Symptom:** the job stayed `running`, and neither progressed nor named the error.
- **Cause:** a failed restore only delayed its worker. Nothing counted it, and its error never reached the leader.
- **Fix:** the error is logged and becomes the stall reason. If the worker can read the job's jar from the store at that time, the object is unreadable.
  After 30 s of that it is rebuilt like a corrupt one. A mere count of failures would discard checkpoints during an outage, or for one broken worker.
- **Cost:** two more requests per failed restore.
- **Tests:** `RestoreFailureTest.reportsFailingRestoresAndKeepsTheCheckpoint`, `RestoreFailureTest.rebuildsThePartitionOfAnUnreadableObject`,
  `TransferTest.reportsAnObjectAsUnreadableOnlyWhileTheStoreDeliversOthers`.
