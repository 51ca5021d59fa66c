# A `""` row of a one-column CSV file is dropped

- Found by: an independent tester (a model) of earlier leads.
- Symptom: The row was missing.
- Cause: It counted as a spreadsheet's empty row.
- Fix: With one column, only a row without quotes is skipped. In a section, `""` stays padding; an independent tester (a model) of the first fix found that it had become a record (`MisreadTablesTest.skipsQuotedPaddingInSectionOfOneColumn`).
- Cost: None.
- Test: `ExactRecordsTest.keepsQuotedEmptyCsvValue`
