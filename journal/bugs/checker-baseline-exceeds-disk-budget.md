# The checker could not start seeds 17000 to 17999 on a new workload

- **Found by:** a developer (a model) of the scheduler.
- **Symptom:** `bin/check-promises run --seeds 17001` ended with "the failure-free run of kind=shuffle_sums has state='stalled'". The product was not at fault.
- **Cause:** The failure-free run has one worker, which got the 8 MiB that the seed gives each of eight.
- **Fix:** That worker keeps the default budget.
- **Cost:** None.
- **Test:** The same command, which now passes. No unit test starts the nodes.
