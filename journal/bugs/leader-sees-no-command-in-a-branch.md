# The leader saw no command in a branch

Found by an independent tester (a model) of combined features, and by reading. An undeclared nondeterministic tool got no warning, and the rules that avoid duplicating commands did not apply.

- **Cause:** `StageRun.hasCommand` read the identity of the template stage, which is derived from a placeholder without operators.
- **Fix:** The template states `has_branch_command`.
- **Cost:** As outside branches, one cheap task of each command is repeated once per job.
- **Test:** `BranchStagesTest.leaderSeesWhichStagesRunACommand`.
