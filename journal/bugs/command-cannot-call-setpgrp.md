# A command cannot call `setpgrp()` or `setsid()`

- **Found by:** An independent tester (a model) of the clients.
- **Symptom:** A Python tool that calls `os.setpgrp()` fails its job with `EPERM`; 0.3.0 completes it. For the same reason the program `setsid` forks, so
  `bash -c 'setsid tool'` has status 0 even if the tool fails.
- **Cause:** The command itself [leads its session](commands-share-the-workers-process-group.md).
- **Fix:** `bash -p` with traps [leads the session](../command-tracing.md), and waits for the command. These wrappers change all other commands:

  | Wrapper | Defect |
  | --- | --- |
  | `sh -c` | dash drops exported Bash functions and variables such as `a.b` from the environment. |
  | `flock` | It dies from the command's `kill 0`, so `trap "" TERM; kill 0` has status 143. |
  | `timeout --foreground 0` | It permits the calls, but forwards signals, so the trap of a `kill 0` runs twice. |

- **Test:** `CommandIsolationTest.permitsTheCommandToStartItsOwnSession`.
