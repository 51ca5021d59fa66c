# A new leader recomputed the files that only a store copy had

Found by a review of the promises: the documents said both this, and that a failover loses no work.

- **Symptom:** after the loss of the fleet and the leader, tasks ran again although the store had their files.
- **Cause:** no record listed a store copy.
- **Fix:** a `store_copies` record lists those of one stage, until the stage's checkpoint is saved or released. A new leader attaches them to the files that it knows.
  It restores the others before it leases tasks of their stage, and counts their compute time once.
  Listing the store was the alternative, but an object's name has neither its digest nor its range.
- **Cost:** at most two records and 100 kB per second. The copies since the last record are forgotten, as are the cheapest ones beyond 1 MiB of entries per stage.
- **Tests:** `StoreCopySimulationTest.storeCopiesSurviveTheLossOfTheFleetAndTheLeader`, for partitions, runs and pieces, and `StoreCopyIT.newLeaderRestoresTheCopies`.
  The former replaces a test which asserted that nothing is restored.

An independent tester (a model) of the scheduler then found `restored_partition_count` at 0 after such restores, because `InheritedStoreCopies` did not count them.
It does now, and both tests assert the count.

A review found that the integration test could kill the leader before the record was committed. It now waits for a later accounting record first. That failure was not reproduced.
