# widest_record_cannot_be_parsed

- **Symptom:** `readTsv` into a record of 253 components, the documented limit, failed with "bad parameter count 256".
- **Cause:** The parser appended two parameters to the constructor's method handle.
- **Fix:** They replace the last component's parameter.
- **Test:** `TableFormatsTest.parsesTheWidestRecords`

Found by an independent tester (a model), as a lead.
