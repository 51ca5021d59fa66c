# fenced-group-acts-on-stale-state

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** A fenced group that could not reach the store denied its successor's jobs and listed none. When the store returned, its garbage collection could delete their task logs.
- **Cause:** Both trusted the old group's Raft quorum, but the fence is in the store.
- **Fix:** The leader probes the decision log before it denies a job, returns a list without unfinished jobs, or deletes task logs. Unfinished jobs are still reported, as stalled by the store: refusing that would hide every outage from `status`. Such a report, and a list that contains one, can be stale in a fenced group.
- **Cost:** Two store requests for those replies, and no list of only finished jobs during a store outage.
- **Test:** `StoreOutageTest.deniesNoJobWhileAFenceCouldBeUnnoticed`. The garbage collection has no test.
- **Open:** The stale `stalled` (`StoreOutageTest.reportsNoJobAfterAnUnnoticedFence`). A majority that reaches neither the store nor its successor receives the same messages in a fence as in
  an outage, in which it must report `stalled`. So no reply is right in both. A notice from the successor would cover only a partial partition, and would send the cluster's token to addresses that it has
  given up. The case needs a move to other addresses without stopping the old majority, which docs/operations/coordinators.md requires.
- **Why no fix is possible:** The test is the proof. Its job must be reported as stalled during the outage. `recover` then writes only to the store, which the leader cannot read, so no input of the leader changes.
  The reply after `recover` is therefore also the reply in an execution without it, where a refusal breaks the promise that an outage is reported as a stall. A lease would refuse in every outage that outlasts it.
