# `pipe` drops a leading U+FEFF or a trailing CR

- Found by: an independent tester (a model) of formats.
- Symptom: `cat` changed a record that was first in its batch and started with U+FEFF, and any record that ended with CR.
- Cause: The command's output was read as a text file.
- Fix: The rules for a file's start no longer apply. CRLF still ends a line, because Python's `csv` module writes it, so a record that ends with CR is refused before the command gets it.
- Cost: A command that writes a byte order mark now has it in its first record.
- Test: `ExactRecordsTest.keepsLeadingByteOrderMarkInPipe`, `refusesTrailingCarriageReturnInPipe`
