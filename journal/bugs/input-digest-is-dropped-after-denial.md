# The leader drops an input's digest after a denied request

- Found by: an independent tester (a model), as a lead from reading the code.
- Symptom: After one status 403, a large local input stayed without a digest, so a later `chmod` or hard link would fail its job.
- Cause: `InputHasher` retried only while the store was unavailable.
- Fix: It also retries after a denial, and keeps the digest meanwhile, so that it reads no file again.
- Cost: None.
- Test: `InputHasherTest`
