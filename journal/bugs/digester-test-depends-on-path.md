# A test of command digests depends on the PATH

- Found by: CI.
- Symptom: `ProgramDigesterTest.coversTheScriptsOfAShellPipelineButNotItsLog` failed in CI, and had passed in every local run.
- Cause: The test scanned `python3` on the inherited `PATH`. In CI that is pyenv's wrapper script, which names a directory, so the command was
  correctly unproven before and after the edit. The local runs had a binary first on their `PATH`.
- Fix: All tests of the class use a fixed environment, with unchanged assertions.
- Cost: None. A command that runs through such a wrapper is still never reused by `--resume`.
- Test: The same, which fails without the fix if pyenv's `shims` directory is first on the `PATH`.
