# An edit of a Python module was missed if its bytecode was not newer

Found by an independent tester (a model) of the cache's fixes. It was a regression of [the fix for times](times-are-not-dependencies.md), and in no release. Fixed.

- **Symptom:** After `tar x` of a package with its `__pycache__`, or `chmod` of its sources, a cached job published the old result of an edited module.
- **Cause:** Bytecode whose status is older than its source's can be outdated, so it counted by its content. That replaced the dependency on the source, although Python compiles an edited source again.
- **Fix:** The source always counts if Python has examined it. Such bytecode counts too.
- **Also fixed:** The same change ended the reuse of two unchanged shell commands. `mkdir -p` depended on the time of an existing directory, and `bash SCRIPT` on that of a script without an extension.
- **Cost:** The tracer reads two bytes of each data file that a shell, Python or Perl opens. If one of them uses the time of a script with `#!` that it also reads, that time is not compared, as for `*.sh`.
- **Tests:** `CommandObserverTest.noticesAnEditOfASourceWhoseStatusIsNewerThanItsBytecode`, `staysValidOnANewWorker`
