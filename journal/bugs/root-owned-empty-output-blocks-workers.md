# root_owned_empty_output_blocks_workers

- **Symptom:** With a leader that ran as root and workers of another user, a job whose output was an existing empty directory of root stalled indefinitely with "access is denied". 0.3.0 completed it.
- **Cause:** The attempts directory took the owner and mode of the output directory, which excluded the writers of its parent.
- **Fix:** It takes the parent's owner, unless that is root, and an access ACL for the parent's other writers. The first fix used the parent's group, mode and ACLs, which caused [another bug](attempts-take-the-parents-group.md).
- **Wrong guess:** The first fix compared write bits without their groups, and preferred the output's owner. A tester (a model) of that fix found four setups that still stalled. Two expectations of the test had those results, and were corrected.
- **Rejected:** Always using the parent as the template would drop the output's default ACL and group from the parts.
- **Cost:** The parent's writers can read the parts until the publication. They could already replace that directory.
- **Test:** `OutputMarkerTest.parentOwnerCanWriteAttemptsBesideAnEmptyOutputOfRoot` and `rootAddsOnlyTheParentWritersToThePermissionsOfAnEmptyOutput`, which need root.

Found by an independent tester (a model) of outputs. Fixed.
