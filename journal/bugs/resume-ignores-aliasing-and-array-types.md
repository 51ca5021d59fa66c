# `--resume` missed changed aliasing, and the element class of a created array

Found by an independent tester (a model) of resume. A resumed job published stale rows after a shared object was replaced by an equal
copy, and after an edit of a class that Gson received as `new Call[0].getClass()`.

- **Cause:** A Merkle hash is equal for a shared object and its copy. `MethodBody` did not follow the type of an array creation.
- **Fix:** `AliasDigester` hashes which references have the same target. Element classes count for code that uses a library.
- **Cost:** One more traversal for each operator, not measured. A stage whose operator reaches over 500,000 objects, besides strings and
  boxed primitives, is never reused.
- **Limit:** The identity of strings and boxed primitives does not count, and equal elements of an unordered collection share a label.
- **Tests:** `StageEditTest.editOfAliasingChangesTheIdentity` and `editOfADeclarationThatALibraryCanReadChangesTheIdentity`.
