# `--resume` compared field values without their names

Found by an independent tester (a model) of resume. After `minDepth = 10, strictDepth = 20` became `lowDepth = 10, minDepth = 20`,
a resumed job published 10.

- **Cause:** `ExactShapes` hashed only the class name and the sequence of values.
- **Fix:** The digest of a type includes the names of its fields.
- **Cost:** Renaming a field of a captured value reruns the stage, even if its result is the same.
- **Test:** `StageEditTest.renamedFieldsChangeTheIdentity`.
