# SIGTERM during the start of a worker gives exit status 143

- Found by: an independent tester (a model) of the workers.
- Symptom: The supervisor exited with 143, or with 75 during a JVM replacement, where 0 is documented.
- Cause: It passed on the status of a JVM that had no signal handler yet.
- Fix: After a signal the supervisor exits with 0.
- Cost: A worker that fails during its drain also exits with 0. Its log has the failure.
- Test: `WorkerCrashIT.exitsWithStatusZeroAfterANoticeDuringTheStartOfTheJvm`
