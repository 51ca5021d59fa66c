# `--resume` ignored the differing digests of a local input

- **Found by:** an independent tester (a model) of recent fixes.
- **Symptom:** A local input changed through a shared memory mapping, which sets no change time once the page is dirty. The resumed job published
  the old line, although both submissions had hashed the file.
- **Cause:** `RetainedDataBuilder.removeLocalDigests` removed the digest from every local ETag, because [one hashing budget](submission-hashes-each-glob.md)
  lets an added source decide whether a file has one.
- **Fix:** A retained stage also has one digest for each local file, and those that both jobs have must be equal. One digest of the whole stage cannot
  express that: "no digest" would have to equal two different ones. The tests therefore call `haveEqualInputs` instead of comparing two numbers.
- **Cost:** 8 replicated bytes for each local file of a retaining job. A stage also runs again if one submission took a file's CRC-32C from a manifest and the other hashed it.
- **Test:** `RetainedDataTest.distinguishesLocalInputsThatDifferOnlyInTheirDigests`. On a cluster, the mapped file gave the old line before the fix and the new one after it,
  and the unchanged file was reused.

## Open

A file beyond the budget has only its times (`LocalInputsTest.pinsTheContentOfALargeInput`). Hashing all of it delayed `submit` by 54 s for 400 samples, and
treating it as changed would end all reuse for local inputs of over 256 MiB.
