# A batch of cancellations made workers replace their JVMs

- **Found by:** an independent tester (a model) of the core, on a cluster that ran 5,700 jobs.
- **Symptom:** After four cancellations within 5 s, a worker restarted "because jobs left 0 threads and 8 class loaders behind".
- **Cause:** The timer that replaces a cancelled attempt's slot referenced the attempt, and so its job's class loader, for 5 s. `LeakMonitor` collects after 2 s.
- **Fix:** The timer has a weak reference. An attempt that still runs is reachable from its thread.
- **Cost:** None.
- **Test:** `JobLeakIT.keepsItsJvmAfterABatchOfCancellations`
