# A failover bypasses `--verify-determinism`

- Found by: an independent tester (a model) of the workers.
- Symptom: A task that prints the clock ended while no leader was up. The job completed after that one execution.
- Cause: Results in a registration were accepted without verification, and first executions are known only in the leader's memory.
- Fix: The leader deletes a registered file of such a job unless it already has the task's result. Counting the file as a first execution
  would take a copy, or a repeated registration, for the second.
- Cost: After a failover, such a job repeats the finished tasks of its incomplete stages.
- Test: `VerificationTest.deletesAnUnverifiedResultInARegistration`
