# cluster-up-forgets-options

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** After `cluster down`, a `cluster up` without options dropped `--store-option=--serve`, so an unfinished job failed, and reset `--min-workers`.
- **Cause:** Only addresses and keys were kept from the previous start.
- **Fix:** `options.json` holds the options of the last successful start, and each applies unless it is given again. Refusing a difference was rejected, because it needs the job list before any process runs.
- **Cost:** None.
- **Test:** `ClusterDirectoryIT.keepsOptionsOfTheLastSuccessfulStart`.
