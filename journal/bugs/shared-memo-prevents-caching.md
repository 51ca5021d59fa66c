# A memo that branches capture kept them out of the cache

Found by an independent tester (a model) of the fixes to reuse. Fixed, unless a branch's definition reads a file or a variable.

- **Symptom:** 1 of 40 branches was a hit, against 39 in 0.5.0.
- **Cause:** A branch is [saved only if its values equal the submitted ones](changed-branch-is-cached-under-old-key.md). Once a task had filled the memo, no later branch on that worker was equal.
- **Fix:** The objects of a worker's first verified branch keep the digests that they had then. A later branch is verified if it is equal with those.
  That holds only while no definition of a branch has made an observed read, since it could then have put an edited value into the memo.
- **Options:** A second `define` in a new class loader would give a clean state, but repeats its side effects while commands run.
- **Cost:** One more digest of the first branch, and of each branch that differs. At most 8,000 small objects are kept.
- **Open:** A memo that a shared stage has filled before the worker's first branch still prevents the save.
- **Tests:** `BranchDefinitionTest.branchesThatShareAMemoCanBeSaved`, `editedFileThatADefinitionPutsIntoAMemoPreventsTheSave`. The tester's script now has 39 hits.
