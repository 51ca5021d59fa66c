# One worker whose store mount blocks stops a job

- Found by: an independent tester (a model) of the core.
- Symptom: File operations on the directory store blocked on one worker of four (a hard NFS mount; in the test, a stopped bindfs process). Its restores never ended, and the job waited beside idle workers until the mount returned. No worker was named. Release 0.3.0 hangs too.
- Cause: A worker reported an outage only after a failed call, and a blocked call does not fail.
- Fix: A worker with a directory store looks up the store's identity file every 5 s, one lookup at a time. A lookup that blocks for 20 s starts the existing outage report. The leader then quarantines the worker only if it and other workers reach the store, and gives the transfers to others.
- Options: A timeout of the transfer itself cannot tell a slow store from a blocked one. A timeout of 10 s would make a store with a saturated request queue look like outages of single workers.
- Cost: One lookup per worker every 5 s. A job loses 22 to 27 s, plus the lifetime of the NFS client's attribute cache. A volume that holds only a job's input or output is not checked.
- Result: With a blocked restore the job completes after 25 s, and with a blocked upload after 24 s. If the mounts of all workers block for 50 s, with or without the leader's, the job is stalled, no worker is quarantined, and the job completes when they return.
- Test: `StoreClientTest.reportsOutageWhileMountBlocks`
