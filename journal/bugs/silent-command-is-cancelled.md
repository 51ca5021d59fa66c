# A healthy, silent command is cancelled although no task waits (open)

Found by an independent tester (a model) of the core: two silent commands of 50 s beside one of 1 s took 87 s on two workers. The output is right, and 0.3.0 does the same.

- **Cause:** if all running attempts are inactive, `HangBreaker` cancels one, so that a second attempt gets a slot.
- **Why it is open:** the leader gets the same events from commands that hang. Without the cancellation, such hangs last until the idle timeout.
- **Not tried:** reporting CPU use to the leader, which would spare commands that compute, but not those that wait; a second attempt beyond the worker's slots.
- **Test:** `FailureHandlingTest.keepsSilentAttemptsWhileNoTaskWaits` is expected to fail.
