# Bugs

Each row is a fault that was found after the code was first written, with its cause and its regression test.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A quorum with outdated disks could mix two results of a nondeterministic function (found by review). | It loses stage digests that are not yet in the decision log. A worker that reconnected after the stage had run again offered partitions derived from the lost digests. | A worker registers with the log position of the latest layout that it worked under, and deletes its jobs unless the leader's history contains it. | `GroupFailureTest.discardsWorkerData*` |
