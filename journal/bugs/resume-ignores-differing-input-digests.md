# resume_ignores_differing_input_digests

- **Trigger:** A local input changes without a new change time, as through a shared memory mapping, before `--resume`.
- **Symptom:** A stale stage is reused, even if both submissions have hashed the file.
- **Cause:** `RetainedDataBuilder.removeLocalDigests` removes the digest from every local ETag. 0.3.0 had the bug, and the single hashing budget per submission reintroduced it.
- **Fix:** No fix was tried.
- **Test:** `RetainedDataTest.distinguishesLocalInputsThatDifferOnlyInTheirDigests`, marked as expected to fail.

Found by an independent tester (a model) of recent fixes. Open.
