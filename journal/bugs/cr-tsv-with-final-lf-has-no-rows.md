# A TSV with CR line endings and one final LF completes with no rows.

- Severity: lost data
- Promise: I1
- Trigger: `readTsvWithHeader("input/*", Row.class)` on `{'a.tsv': b'sample\tgroup\tlane\rS1\ttumor\t1\rS2\tnormal\t2\n'}`. No fault.
- What happened: `FAIL: completed with lines=[], expected ['Row[sample=S1, group=tumor]', 'Row[sample=S2, group=normal]']`
- Cause: LineReader.java:294 rejects CR line endings only if the file has no LF at all. The whole file becomes the header (TsvFormat.java:161), which matches if the record does not use the last column.
- Runs: 2 of 2 fail at 059e595. The control, `{'a.tsv': b'sample\tgroup\tlane\nS1\ttumor\t1\nS2\tnormal\t2\n'}`, passes (1 of 1).

Found by an independent tester (a model) of the clients.

- Fix: Every text format refuses a first line with an inner CR if no content follows it, and a TSV header may have no CR. Other lines keep their CRs, which logs with progress bars have.
- Cost: A text file of one line with an inner CR is refused.
- Test: `MisreadTablesTest.refusesCarriageReturnLinesBeforeLineFeed`
