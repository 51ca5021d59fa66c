# readTsvWithHeader accepts a quoted header with one unquoted empty cell, and keeps the quotes in the values.

- Severity: wrong answer (related to 4.11, with another reader and cause)
- Promise: I7
- Trigger: `readTsvWithHeader("input/*", Row.class)` on `{'a.tsv': b'\t"sample"\t"group"\n1\t"S1"\t"tumor"\n2\t"S2"\t"normal"\n'}`. No fault.
- What happened: `FAIL: completed with lines=['Row[sample="S1", group="tumor"]', 'Row[sample="S2", group="normal"]'], expected ['Row[sample=S1, group=tumor]', 'Row[sample=S2, group=normal]']`
- Cause: TsvFormat.java:163 uses allMatch over all names, including an index column's empty name; it should test the names that the record uses.
- Runs: 2 of 2 fail at 059e595. The control, `{'a.tsv': b'\tsample\tgroup\n1\tS1\ttumor\n2\tS2\tnormal\n'}`, passes (1 of 1).

Found by an independent tester (a model) of the clients.

- Fix: The header is refused if the name of any component has quotes that it does not need.
- Cost: None.
- Test: `MisreadTablesTest.refusesQuotedNameOfComponent`
