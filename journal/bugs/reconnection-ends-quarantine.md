# A reconnection ended a quarantine

- **Found by:** a run on 200 machines, and an independent tester (a model) of the full-size night.
- **Symptom:** Four workers with 5 Mbit/s lost the leader every few seconds, and were admitted again 46 times. The quarantine's duration never doubled.
- **Cause:** The verdict and its count belonged to one registration.
- **Fix:** `DepartedWorkers` keeps them by machine for 10 minutes, and also each job's quarantine of the worker. A new process on that machine only has to pass the verdict's [probe](../degraded-fleets.md).
  The inventory of a worker that counts as lost is set aside at its registration, because it would cancel the rebuilds.
- **Cost:** The replacement of a quarantined worker on the same address waits for one probe. A new leader still forms its own verdicts.
- **Tests:** `DegradedWorkerTest.keepsAQuarantineAndItsDoublingAfterAReconnection` and `admitsANewProcessOnAQuarantinedMachineOnlyAfterAProbe`; `FleetSplitTest.rebuildsTheOtherSidesPartitionsAlthoughItsWorkersRegisterAgain`.
  No test covers a job's own quarantine. The tester's script waits for a second quarantine, and is now inconclusive: its worker stays unreachable, so the first one lasted for all of its 240 s.
