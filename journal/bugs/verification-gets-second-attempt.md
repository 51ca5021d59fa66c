# The task that verifies a large input got a second attempt

- Found by: an independent tester (a model) of the [verification of committed input](job-reads-damaged-part.md).
- Symptom: A named file of 593 MB was transferred 2.85 times instead of twice. At 40 MB/s the job took 43 s, against 15 s without a manifest. Its output was correct.
- Cause: The task of the first split reads the whole file, so it counts as a straggler, and its second attempt verifies the file again.
- Fix: The straggler timeout of such an attempt is multiplied by the ratio of the bytes that it reads to those of its splits.
  Measured on 402 MB at 40 MB/s, in three runs each: 2.72 transfers and 28 s before, 2.01 transfers and 21 s after.
  A tester (a model) of that fix showed that the ratio also multiplied computation: a slow first task got no second attempt for 150 s. The allowance is now at most the file's time at 5 MB/s.
- Rejected: Scaling only the stage's mean task time, which can omit the prefetching of a split. A CRC-32C per split, which the leader would combine, needs a protocol change.
- Cost: A verification on a slow worker gets its second attempt later. One that hangs still gets it after 30 s without a read.
- Tests: `InputVerificationTest.startsNoSecondAttemptDuringVerification`, with the control `startsASecondAttemptIfTheVerificationIsSlow`, and `allowsLittleTimeForTheVerificationOfASmallFile`.
