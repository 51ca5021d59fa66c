# A substitute group can write a committed output

- Found by: an independent tester (a model) of the clients. 0.3.0 did not have it.
- Symptom: An empty output directory had a default ACL with `g::rwx`, and a group that the leader could not assign. The leader's own group could write the published files.
- Cause: Only the mode of the top directory was limited. The copied default ACL gave its group entry to the substitute group.
- Fix: That entry is limited to the default ACL's entry for others.
- Cost: None.
- Test: `StagingDirectoryTest.limitsASubstituteGroupInTheDefaultAcl`
