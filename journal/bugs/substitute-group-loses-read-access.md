# An output that replaces a user's empty directory is unreadable for that user

- Found by: an independent tester (a model) of the clients. 0.3.0 did not have it.
- Symptom: With a cluster that runs as a service user, an empty 755 directory of another user became a 705 output, which members of the service's group could not read.
- Cause: If the directory's group could not be assigned, the substitute group got no access, although all other users had some.
- Fix: The substitute group keeps the bits that all users have.
- Cost: None.
- Test: `StagingDirectoryTest.givesASubstituteGroupOnlyTheAccessOfAllUsers`
