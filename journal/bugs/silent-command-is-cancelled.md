# A healthy but silent command is cancelled (intended; not changed)

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** On two slots, one command took 1 s, and two took 50 s without any output. One was cancelled after 35 s, so the job took 87 s instead of 52 s. Its output was right.
- **Cause:** `HangBreaker` frees a slot when all running attempts are inactive for 30 s and four times their stage's longest result. The work that needs the slot is the other task's second attempt.
- **Why it stays:** Two commands that hang show the leader the same, and their job would otherwise never end. Each cancellation quadruples the task's timeout, which bounds the repeated work.
- **Change:** docs/architecture.md now says that a second attempt counts as work that needs a slot.
