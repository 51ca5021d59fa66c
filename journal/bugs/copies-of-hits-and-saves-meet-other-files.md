# early_copies_deny_workers_of_another_user, rebuilt_partition_keeps_branch_out_of_cache

Found by an independent tester (a model) of the operator's tools. Both came with the faster copies of 0.6.0, and are fixed.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a root leader and workers of another user, a job with cache hits and a directory output stalled for ever: "access to ... is denied". | The leader copied the hits before a worker had written, and so created the directory of each output name with mode 755. | Before any copy into the attempts, also at the commit, that directory gets the owner, mode and ACLs of the attempts directory. | `AttemptFilesTest.copiesIntoADirectoryWithTheWritersOfTheAttempts` |
| After a revocation, a branch was not saved in a directory store's cache: "was modified or deleted while it was in use". | The copy required the length in the stage's record, but a rebuild can use another codec. | The recorded length is only an estimate. | `AttemptFilesTest.copiesACheckpointObjectOfAnotherLength` |

- **Options:** Copying only after the spot check would not help an output that only a later rebuild writes.
- **Costs, not measured:** One `stat` per output name, and one per small checkpoint object of a directory store. The directories of the copied parts still belong to a root leader, so it copies their large files itself, as 0.5.0 did.
