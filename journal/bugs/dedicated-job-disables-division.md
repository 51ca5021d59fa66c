# A job with dedicated JVMs turned off division for all jobs

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** Beside one running task of such a job, an expensive `map` ran on one slot for 43 s while four workers were idle.
- **Cause:** `AttemptSplitter` counted only the workers that accept the running stages of all jobs. No JVM can load both jobs.
- **Fix:** It balances the jobs of each JVM owner separately. The tester's job now takes 14 s.
- **Cost:** One pass over the fleet per owner in each scan.
- **Test:** `TaskDivisionTest.dividesATaskWhileAnotherJobRunsInADedicatedJvm`
