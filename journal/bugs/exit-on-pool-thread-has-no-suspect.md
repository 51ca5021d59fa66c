# `System.exit` on a thread of the common pool restarts workers without end

- Found by: an independent tester (a model) of the workers.
- Symptom: 21 JVM replacements in 150 s. The job did not fail, and a job beside it did not end.
- Cause: `CrashRecord` found no job that owns the calling thread, and removed all suspects.
- Fix: If no attempt matches the caller, all attempts and loaded jobs stay suspects, as after SIGKILL.
- Cost: None.
- Test: `WorkerCrashIT.failsOnlyTheCrashingJobAndNamesItsTask`, case `EXIT_IN_COMMON_POOL`
