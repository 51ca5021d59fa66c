# Commands share the worker's process group

- Found by: independent testers (models) of the workers and of operations.
- Symptom: `kill 0` in a script's EXIT trap stopped all four workers. A notice to a worker's process group interrupted its commands, and the
  seventh failed the job. A command under `timeout` outlived `run` and `cluster down`.
- Cause: Commands ran in the supervisor's process group, and only that group was killed.
- Fix: `CommandSession` starts each command with `setsid`. A watchdog process kills that session when the JVM's end closes its stdin. The
  worker finds the orphans of commands by an environment variable.
- Cost: Two more processes per command. SIGSTOP to the worker's process group no longer pauses commands, and a daemon that a command starts
  with `setsid` is killed after the job.
- Test: `CommandIsolationTest.runsTheCommandInItsOwnProcessGroup`, `killsAllProcessGroupsOfTheSession`, `RunCleanupIT`
