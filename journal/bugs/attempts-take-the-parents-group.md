# A root leader gives the published files the group and ACLs of the output's parent

- Found by: an independent tester (a model) of outputs.
- Symptom: Below a setgid parent of another group, the output's group could not read the data files. Below a parent with a named writer in its ACL, the parent's readers could read the attempts of a private output.
- Cause: To [admit the parent's writers](root-owned-empty-output-blocks-workers.md), the attempts directory took the parent's group, mode and ACLs. Published files are hard links to the attempts.
- Fix: The output is always the template. The parent's writers get entries in the access ACL of the attempts directory, which no file inherits. The test's expected groups and modes changed accordingly; the earlier ones now apply to a file system without ACLs.
- Cost: The attempts no longer inherit the parent's default ACL, so workers of several users need such an ACL on the output. A user whom the output's ACL names without write access cannot write the attempts through a group.
- Second fix: If the file system refuses POSIX ACLs, as NFSv4 does, the attempts still take the parent's group and mode. A mode has one group, and the output's would stall the workers. So the leader gives each file the output's group when it links it into the staging directory.
- Test: `OutputMarkerTest.attemptsInheritFromTheOutputAndAdmitNoReaderOfTheParent` and `keepsTheOutputGroupWithoutAnAcl`
