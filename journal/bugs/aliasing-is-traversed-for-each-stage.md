# A submission traversed a captured table once for each stage

Found by an independent tester (a model) of clients. Submitting 500 stages that capture one map of 60,000 lists took 50 s, and 7 s on 0.3.0.

- **Cause:** `AliasDigester` traverses all that a stage's functions reach, and each stage has its own lambda.
- **Fix:** If the lambdas capture the same objects in the same positions as those of the last traversal, and nothing refers back to them, its sum is reused.
  The digest is unchanged, and the submission takes 3 s.
- **Limit:** A stage that also captures an object of its own, other than a string or a number, is still traversed in full.
- **Test:** `AliasDigesterTest`.
