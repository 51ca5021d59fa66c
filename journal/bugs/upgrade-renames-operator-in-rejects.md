# An upgrade changes the operator's name in the rejects output

- **Found by:** An independent tester (a model) of operations.
- **Symptom:** An unfinished job of 0.3.0 wrote `read at Matrix.java:44` to its rejects, where 0.3.0 writes `read at Pipeline.java:60`.
- **Cause:** 0.3.0 took two default methods of `Pipeline` for the call site. The correction of that applied to all format versions.
- **Fix:** `Graph` keeps those two names for jobs of 0.3.0.
- **Cost:** Two constants, until such jobs need not run.
- **Test:** `FormatVersionTest.keepsTheRejectingOperatorNamesOfRelease030`.
