# A GTF comment after a last attribute without a semicolon

- Found by: an independent tester (a model) of the readers' fixes, and the unquoted case by the test of this fix.
- Symptom: `b "2" # 5" end` failed the job. `b 2 # c` and `b "2" # 5"` silently gave the comment as part of the value.
- Cause: Every unpaired quote after `#` counted as the end of a value, and an unquoted value ended only at a semicolon.
- Fix: A `#` after a space starts a comment, unless a semicolon ends the value later.
- Cost: A last unquoted value cannot contain a space and `#`.
- Test: `FeatureFormatsTest.readsGtfValuesWithSeveralQuotes`
