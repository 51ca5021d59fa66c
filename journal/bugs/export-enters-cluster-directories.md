# export_enters_cluster_directories

- **Symptom:** `spotline export` accepted a destination in the cluster's own directories, which the REST API refuses.
- **Cause:** The command checked only the outputs of unfinished jobs.
- **Fix:** It asks the leader for the store's URI and applies the same check. It needs only the store, so it continues without a reply.
- **Cost:** One request, or 5 s more while a running cluster has no leader.
- **Test:** `ExportIT.refusesADestinationInTheClusterDirectories`

Found by an independent tester (a model), as a lead.
