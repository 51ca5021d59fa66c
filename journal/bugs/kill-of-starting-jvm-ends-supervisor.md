# A SIGKILL of a replacement JVM during its start ends the supervisor

- Found by: an independent tester (a model) of the core.
- Symptom: The supervisor exited with status 137, and the worker's partitions were lost.
- Cause: The replacement emptied the crash record before it adopted the partitions, and wrote its own only afterwards. An empty record makes
  the supervisor exit.
- Fix: The predecessor's record stays until the new one replaces it, and a failed start clears it. Partitions are adopted by hard links, so
  that the next JVM can repeat the adoption.
- Cost: None.
- Test: `SupervisorTest`
