# `chmod +x tool; ./tool` fails at random

Found by an independent tester (a model) of [private copies of side files](rewritten-side-file-is-seen-by-other-command.md), in unreleased code. Fixed.

- **Symptom:** On a worker with three slots, some batches exit with status 126, "Text file busy". Three of them failed a job of 450 batches.
- **Cause:** The worker wrote the private copy itself. A process that another slot started meanwhile inherited that descriptor until it closed it, and Linux executes no file that is open for writing.
- **Fix:** `cp` writes the copy, so the worker never has such a descriptor.
- **Options:** A lock around each start would miss the processes of the job's own code. Polling for a read lease never ends on a file system without leases.
- **Cost:** One process for each side file whose mode or time a command changes.
- **Test:** `SideFilesTest.executesASideFileAfterChmodWhileOtherProcessesStart`. Without the fix, 7 of its 90 executions failed.
