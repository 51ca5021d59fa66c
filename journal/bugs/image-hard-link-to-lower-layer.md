# An image whose layer has a hard link to a lower layer fails its job

- Found by: the project's own review; an independent tester (a model) of the known issues reproduced it.
- Symptom: "cannot unpack the environment", for every command in that image.
- Cause: Each layer is extracted alone, so that it cannot write through a lower layer's symbolic link. `tar` then lacks the link's target.
- Fix: After a failed extraction, the targets that are regular files inside the merged root are linked into the layer's directory for a second one, and removed again before the merge.
- Cost: Such a layer is read three times.
- Test: `EnvironmentTest.resolvesAHardLinkToALowerLayer`
