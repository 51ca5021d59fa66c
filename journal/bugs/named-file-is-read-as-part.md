# A named file whose key starts with `part-` skips the check for binary content

- Found by: an independent tester (a model) of formats.
- Symptom: `readText` accepted a committed UTF-16 file with the key `part-0`.
- Cause: The [earlier fix](text-round-trip-loses-records.md) recognized a part by the prefix of its name.
- Fix: The prefix must be followed by five digits, as in every part.
- Open: A key such as `part-00000`. The manifest does not record which files are parts; that change was not attempted.
- Test: `ExactRecordsTest.refusesABinaryNamedFile`; `refusesABinaryNamedFileWithTheNameOfAPart` is expected to fail.
