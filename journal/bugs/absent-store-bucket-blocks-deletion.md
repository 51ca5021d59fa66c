# `cluster down --delete` fails after a first start with an absent bucket

- **Found by:** An independent tester (a model) of operations.
- **Symptom:** After `cluster up --store s3://typo/x`, the corrected command advised `cluster down --delete`, which failed with "s3://typo does not exist".
- **Cause:** The check of the store's owner treated an absent bucket as an unreachable store.
- **Fix:** The cluster is deleted, as with an absent store directory, and the command names the store whose objects it has not deleted.
- **Cost:** With an endpoint that lacks the bucket, the cluster's directory is deleted and the real store's objects stay.
- **Test:** `ClusterDirectoryIT.deletesAClusterWhoseStoreBucketIsAbsent`.
