# One old coordinator takes the epoch of a resized group

- Found by: an independent tester (a model) of the operator's tools. 0.3.0 has it too.
- Symptom: With A and B of a group A, B, C stopped, and A restarted with five addresses after `coordinator recover`, C created the new epoch for the old list. The new coordinators exited.
- Cause: The quorum for a new epoch counted every address that answered, whatever group that process was configured for.
- Fix: `GET /health` returns a digest of the coordinator's list, and only peers with the same list count.
- Cost: The unauthenticated reply has the new field `group_digest`. The first fix sent the list itself, which a tester (a model) of that fix reported as a leak.
- Test: `GroupFailureTest.leavesTheNewEpochToAResizedGroupWithSomeOldAddresses`
