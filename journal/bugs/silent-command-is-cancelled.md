# A healthy, silent command was cancelled although no task waited

Found by an independent tester (a model) of the core: two silent commands of 50 s beside one of 1 s took 87 s on two workers. The output was right, and 0.3.0 does the same.

- **Cause:** if all running attempts were inactive, `HangBreaker` cancelled one, so that a second attempt got a slot. A developer (a model) found another trigger:
  a second attempt that fetched its input for 2 s on an idle worker counted as waiting for a slot, and the first was cancelled.
- **Fix:** unless a task waits for a slot, only the newer of two running attempts of one range is cancelled, which loses no progress.
- **Cost:** if different tasks hang in all slots and no other waits, they last until the job's idle or record timeout, as one did before on a single worker.
- **Open:** a silent attempt is cancelled if another task waits, as 0.3.0 documents (`keepsSilentAttemptsWhileATaskWaits`). A command that sleeps sends the same events as one that hangs, and the latter must not block other jobs.
- **Rejected:** an attempt beyond the worker's slots would exceed its memory budgets, and so could fail a valid job.
- **Tests** in `FailureHandlingTest`: `keepsSilentAttemptsWhileNoTaskWaits` and `keepsASilentAttemptWhileItsDuplicateFetchesOnAnIdleWorker`.
  `replacesAHangingDuplicateAndKeepsTheOriginal` also passes without the fix.
