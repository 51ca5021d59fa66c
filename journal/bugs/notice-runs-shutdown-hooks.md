# A revocation notice runs the shutdown hooks of jobs while their tasks continue

- Found by: an independent tester (a model) of the workers.
- Symptom: A job whose hook deletes a temporary table completed with 37 wrong lines of 100 after one SIGTERM. A job that added a hook on a
  draining worker failed with "Shutdown in progress".
- Cause: The drain ran inside a shutdown hook, so the signal started every other hook too. `System.exit` in another job did the same for up
  to 1 s.
- Fix: `JvmShutdown` handles TERM, INT and HUP, and the shutdown starts after the drain. An attempt that ends during a shutdown never
  reports. Halting from the worker's own hook would not suffice, because hooks start in no defined order.
- Cost: A hook that does not return delays the exit by 1 s. The worker depends on `sun.misc.Signal`.
- Test: `ShutdownHookIT`
