# A zero-filled .gz file, as an interrupted preallocating download leaves it, is read as one text line.

- Severity: wrong answer (minor)
- Promise: I2, I3; the documents do say that the first bytes decide the compression
- Trigger: `readText("input/*")` on `{'a.txt.gz': b'\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00'}`. No fault.
- What happened: `FAIL: completed with lines=['\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00'], expected ['1']`
- Cause: ObjectSplit.java:108-114 checks a compressed suffix only below 4 bytes; BinarySignatures.java:54 does not reject NUL.
- Runs: 2 of 2 fail at 059e595. The control, `{'a.txt.gz': b'\x1f\x8b\x08\x00\x00\x00\x00\x00\x02\x033\xe4\x02\x00S\xfcQg\x02\x00\x00\x00'}`, passes (1 of 1).

Found by an independent tester (a model) of the clients.

- Fix: NUL in the first 265 bytes is a binary signature for every text format, whatever the file is named.
- Cost: Text with such a NUL is refused.
- Test: `MisreadTablesTest.refusesNulBytes`
