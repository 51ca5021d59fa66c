# A submission hashes 256 MiB for each local glob

- Found by: an independent tester (a model) of the clients. It was a regression of [this fix](local-input-edit-after-link-change.md).
- Symptom: With one glob per sample, `submit` took 59 s for 400 samples, against 5 s in 0.3.0.
- Cause: Each glob had its own budget of hashed bytes.
- Fix: The sources of a submission share one budget, and so do the files that `define` loads. The comparison of inputs for `--resume` ignores those digests,
  because an added source can now decide whether a file has one.
- Cost: More files get their digest [only from the leader's background thread](hard-link-fails-large-input.md).
- Test: `SubmissionTest.hashesLocalInputsWithinOneBudget`, `RetainedDataTest.ignoresWhetherALocalInputWasHashed`
