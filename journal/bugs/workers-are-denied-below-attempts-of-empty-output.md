# Workers of another user are denied below the attempts directory of an empty output

- Found by: an independent tester (a model) of the fix c88b3bdb.
- Symptom: The output directory exists and is empty, and its parent is `0:50:2775`, with all processes in group 50. Attempts are denied and the job stalls, although 0.3.0 completes it. An absent output directory is not affected.
  1. The leader is root, the workers have two uids, and the output has another group or lacks setgid. Only the uid that creates `<attempts>/result` can write parts. This is a regression of c88b3bdb.
  2. The leader is root, and the output's ACL has a read-only entry for the worker's uid.
  3. The leader is not root, the worker has another uid, and the output is `0:50:2755`.
- Cause: (1) `PosixAcls.addWriters` opens only the top directory. (2) It keeps the output's named user entries, which take precedence over a group's. (3) `OutputMarker.mustInheritWriters` requires root.
- Fix: None was attempted. For (1), the leader could create each output's directory with the same ACL.
- Test: `OutputMarkerTest.admitsTheParentGroupToASubdirectoryOfTheAttempts` (1) and `admitsAWriterOfTheParentWhoIsANamedReaderOfTheOutput` (2) are expected to fail. They require root and check the permissions, without running a worker. Case 3 has no test.
