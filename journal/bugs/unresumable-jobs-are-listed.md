# `retained list` shows jobs of an earlier release, which cannot be resumed

- Found by: an independent tester (a model) of upgrades.
- Symptom: `report` advises `--resume`, and that submission is refused with "another release of Spotline has planned it".
- Cause: Only the submission compares the release.
- Fix: None. Deleting that data at the upgrade would change stored data, and hiding it would leave objects that no command lists.
- Test: `FrozenRetentionIT.listsNoRetainedJobThatCannotBeResumed` is expected to fail.
