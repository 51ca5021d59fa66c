# The task that verifies a large input gets a second attempt

- Found by: an independent tester (a model) of the [verification of committed input](job-reads-damaged-part.md).
- Symptom: A named file of 593 MB was transferred 2.85 times instead of twice. At 40 MB/s the job took 43 s, against 15 s without a manifest. Its output was correct.
- Cause: The task of the first split reads the whole file, so it counts as a straggler, and its second attempt verifies the file again.
- Open: No fix was attempted. The threshold could count the verified bytes, or each split of a named file could report its CRC-32C, which the leader would combine.
- Test: `InputVerificationTest.startsNoSecondAttemptDuringVerification` is expected to fail.
