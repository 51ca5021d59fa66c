# Reused rejects named the wrong operator

Found by an independent tester (a model) of resume, after wrapping a line with two operators.

- **Cause:** A default name is the operator's kind and line. The new name was that of the first operator with the old name.
- **Fix:** If a rejected record's old name has no unique new name, the stage runs again. An operator index in each record would avoid
  this rare rerun, but change the stored format.
- **Cost:** That stage runs again, although its rows are unchanged.
- **Test:** `ResumeIT.rejectsKeepTheirOperatorWhenALineIsWrapped`.
