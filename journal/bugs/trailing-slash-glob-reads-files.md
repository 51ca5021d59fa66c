# The glob input/*/ also reads the regular files beside the directories.

- Severity: wrong answer
- Promise: I11; docs/storage.md does not define a trailing slash, but in a shell it selects only directories
- Trigger: `readText("input/*/")` on `{'s1/a.txt': b'1\n', 's2/a.txt': b'2\n', 'merged.txt': b'1\n2\n'}`. No fault.
- What happened: `FAIL: completed with lines=['1', '2', '1', '2'], expected ['1', '2']`
- Cause (from reading): StorageUris.java:33 and :38-39 strip the slash before Globs.addMatches (:114), which handles it, receives the glob.
- Runs: 2 of 2 fail at 059e595. The control, `{'s1/a.txt': b'1\n', 's2/a.txt': b'2\n'}`, passes (1 of 1).

Found by an independent tester (a model) of the clients. Open: no fix has been tried.
