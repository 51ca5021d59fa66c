# export_takes_reserved_output

- **Symptom:** `export` or `put` wrote to the output path of an unfinished job, which failed at its commit.
- **Cause:** Only the REST export knew the reservations.
- **Fix:** Both commands ask the leader for the unfinished jobs. They need only the store, so they continue without a reply.
- **Cost:** One request, or 5 s while a running cluster has no leader.
- **Test:** `ExportIT.refusesTheOutputOfAnUnfinishedJobAsDestination`

Found by an independent tester (a model) of the clients. Fixed.
