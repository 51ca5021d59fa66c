# interrupted_first_run_breaks_state_directory

- **Symptom:** After SIGTERM during its first election, every `run` with that state directory failed.
- **Cause:** The group was recovered only if a decision log existed.
- **Fix:** It is recovered if the group's descriptor exists.
- **Cost:** None.
- **Test:** `RunCleanupIT.continuesAStateDirectoryWithoutADecisionLog`

Found by an independent tester (a model) of the operator's tools. Fixed.
