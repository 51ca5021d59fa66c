# job_reads_unfinished_export

- **Severity:** wrong answer, within a documented caveat (readers must wait for `_SUCCESS`)
- **Promise:** B2, for Spotline's own reader
- **Trigger:** `export` is killed, and a job reads `DESTINATION/*/part-*`.
- **Result:** The job completes with 3 of 100 rows, although `.spotline-export` without a manifest identifies the destination as unfinished.
- **Cause (from reading):** Globs.java:250-285 looks only for `_manifest.json`.
- **Runs at 059e595:** Failed in its only run (not repeated); the control passes.

Found by an independent tester (a model) of the operator tools. Open: no fix has been tried.
