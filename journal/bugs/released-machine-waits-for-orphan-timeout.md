# released_machine_waits_for_orphan_timeout

- **Symptom:** The driver terminated a released worker's machine only after twice the startup time.
- **Cause:** `MachineLedger` sampled `isReleased` of registered workers, and the worker exited before the next sample.
- **Fix:** The ledger reads the state of each machine's last worker when it delivers orders.
- **Test:** `MachineLedgerTest.terminatesMachineWhoseWorkerIsReleasedAndExitsBetweenObservations`

Found by an independent tester (a model) of the operator tools. Fixed.
