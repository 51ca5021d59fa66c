# A worker ran `ldd` for each binary side file

Found by an independent tester (a model) of resume. A job with 1,500 ELF side files took 63 s instead of 6 s.

- **Cause:** Each file got its own process, to record its installed libraries.
- **Fix:** The worker reads each file's dynamic section, and runs `ldd` only if it requests a new pair of library and search path. The job takes 5 s.
- **Cost:** If over 100 files need `ldd`, none gets it, and `--resume` runs the stage again.
- **Test:** `ProgramDigesterTest.listsTheLibrariesOfManySideBinariesOnce`.
