# A UTF-16 table without a byte order mark is read with NUL characters in its String values.

- Severity: wrong answer
- Promise: I1, I3
- Trigger: `readTsvWithHeader("input/*", Row.class)` on `{'a.tsv': b's\x00a\x00m\x00p\x00l\x00e\x00\t\x00g\x00r\x00o\x00u\x00p\x00\n\x00S\x001\x00\t\x00t\x00u\x00m\x00o\x00r\x00\n\x00S\x002\x00\t\x00n\x00o\x00r\x00m\x00a\x00l\x00'}`. No fault.
- What happened: `FAIL: completed with lines=['Row[sample=\x00S\x001\x00, group=\x00t\x00u\x00m\x00o\x00r\x00]', 'Row[sample=\x00S\x002\x00, group=\x00n\x00o\x00r\x00m\x00a\x00l\x00]'], expected ['Row[sample=S1, group=tumor]', 'Row[sample=S2, group=normal]']`
- Cause: RowParser.java:148 removes NUL from header names as punctuation, so they match. BinarySignatures.java:54 does not reject NUL. readCsv and readText did the same in one run. This LE file has no final line feed; a BE file may have one.
- Runs: 2 of 2 fail at 059e595. The control, `{'a.tsv': b'sample\tgroup\nS1\ttumor\nS2\tnormal'}`, passes (1 of 1).

Found by an independent tester (a model) of the clients.

- Fix: NUL in the first 265 bytes is a binary signature for every text format.
- Cost: Text with such a NUL is refused.
- Test: `MisreadTablesTest.refusesNulBytes`
