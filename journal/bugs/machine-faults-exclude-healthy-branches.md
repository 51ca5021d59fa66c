# A fault of the machine or of a shared file excludes healthy branches

- Found by: independent testers (models) of reuse, of the limits and of the known issues.
- Symptom: A reference that was absent for 10 s excluded 7 of 20 samples. A full disk, a program that a Python wrapper could not start, and a truncated CRAM reference excluded one each.
  Conversely, dash's `command -v` or a missing optional program made a damaged sample fail the job, and 100 consecutive damaged samples stalled it.
- Cause: A failure was the sample's unless its status or its English message was on a list. Each one also extended its worker's backoff.
- Fix, on the leader (`ExclusionRule`): An error excludes a branch only if it recurs on a worker where the same stage has succeeded before, the *control*. Until there is one, the task waits, and further branches start. Such errors delay only their task.
  A format error excludes at once only if the task ran no command, and its message names no file but its own.
- Fix, on the worker (`FaultObserver`, `FaultLog`): A retry stops at every system call. These are doubts, and fail the job:
  - any errno but those of probes, a signal from outside, the use of a server, and a command that could not be observed;
  - a file that has changed since the control's run;
  - beyond what the control had: a failed `execve`, status 126 or 127 after a message, a kill after an expired timer, and an inaccessible path that an argument or the stderr names.
- For Java, only unchecked exceptions and four types for malformed data can exclude, and none whose message names an absent file.
- Options:
  - A control with the same arguments rarely exists, because they contain the sample's name. A control of the same stage alone cannot see a program or file that only some samples need.
  - Counting every failed lookup fails each job: a Python traceback alone makes dozens that no successful run has.
  - Requiring a success between two failures would make a damaged sample wait for unrelated branches, and is impossible for the last one.
  - One short list remains, of exception types such as `OutOfMemoryError` and `ModuleNotFoundError`. A JVM at its own heap limit, or Python with its cached listings, makes no failing call. The list can only prevent an exclusion.
- Wrong guesses: that ENOSPC always means a full disk (Node gets it from `pkey_alloc` at each start), and that a control needs no copy (a reused Python interpreter excused its own faults).
- Cost: With `--max-failed-branches`, a command's first access to each path costs one more `stat`. Retries are as slow as [`withoutTracing()`](killed-process-output-is-committed.md), and a damaged sample can take two more attempts.
  Where ptrace is denied, and on AArch64, a failed command fails the job. 100 consecutive damaged samples of 200 take 7 s instead of over 120 s.
- Limit: After a control has succeeded, a branch is still excluded for a fault that leaves none of these traces, such as an unchecked exception without a cause from a client library. A local run does not wait for a control.
- Test: `TaskDefectsTest`; `BranchSchedulingTest.excludesNoBranchBeforeTheStageHasSucceeded`, `excludesConsecutiveBranchesWithoutABackoffOfTheWorker`, `failsJobForDamagedFileThatTheFormatOfABranchReads`
