# Identities were ambiguous, and depended on unrelated operators

Found by independent testers (models) of reuse and of the core. Fixed.

- **Symptom:** After the argument `"chr1, chr2"` was corrected to two arguments, the cache and `--resume` gave the old result. Conversely, an unrelated operator earlier in `define` made all branches with a shared dataset run again, and each stage before a sort.
- **Cause:** Identities hashed the fingerprint's text, which joins `toString` values and has the indexes of nodes.
- **Fix:** A node has a second signature for identities. `Signatures` gives each value its length, encodes every component of a record unless it is omitted by name, and refuses other types. It also covers CSV and TSV options and changed system properties. That signature has no index of a table or a shared dataset, and from plan version 6 a summary's id is its position within its stage.
- **Wrong guess:** I first changed the fingerprint's text from plan version 6. The tests of earlier plan versions rely on one fingerprint for all of them.
- **Cost:** A second string per node; not measured.
- **Open:** A branch runs again once a second one names its side files, because their stage then moves out of the branch.
- **Tests:** `StageEditTest.regroupedTextChangesTheIdentity`, `earlierUnrelatedOperatorKeepsTheIdentities`, `StaticStateTest.identityDoesNotDependOnTheIndexOfASharedDataset`
