# upgrade_changes_rejects

- **Symptom:** An unfinished job of 0.3.0 listed a record that it rejected behind `pipe` with its partition instead of a file.
- **Cause:** The new attribution applied to every plan version.
- **Fix:** Such a job keeps the attribution of 0.3.0. It still gets the corrections of wrong sums and the new checks of its functions, which docs/operations/operating.md now states.
- **Test:** `FormatVersionTest.keepsTheRejectedInputNameOfRelease030`

Found by an independent tester (a model) of the operator tools. Fixed.
