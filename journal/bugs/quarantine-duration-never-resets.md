# The duration of a worker's quarantines doubled without a reset

A lead of a reviewer (a model), reproduced in a unit test.

- **Symptom:** a worker with one short network fault per day lost 8.5 hours at its eleventh.
- **Cause:** its count of quarantines never decreased.
- **Fix:** the count restarts after 10 minutes without a quarantine. The count for one job already ended with the worker's next results in the stages that it had failed.
- **Cost:** a fault that recurs less often must be detected each time.
- **Test:** `WorkerHealthTest.resetsTheQuarantineDurationAfterAHealthyPeriod`.
