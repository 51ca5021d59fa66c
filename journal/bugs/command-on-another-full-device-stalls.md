# A command that writes to another full device stalls instead of failing

- Found by: an independent tester (a model) of the fix 730a6bcd, which widened the bug.
- Symptom: `cat >/dev/full` ran while other programs had taken 25% of each worker's initially free space. The job was still stalled after 65 s and 57 attempts. It fails on 0.3.0, and without those programs.
- Cause: `TaskAttempt.failAttempt` attributes every `ENOSPC` message to the worker while `PartitionStore.lacksBudgetedSpace` is true, whichever device was full.
- Fix: None was attempted.
- Test: `FullFileSystemIT.failsCommandOnAnotherFullDeviceWhileTheBudgetIsPartlyOccupied` is expected to fail.
