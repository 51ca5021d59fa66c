# A repeated submission with `--retain 0` is refused after an upgrade

- Found by: an independent tester (a model) of resume. It was a regression of 8a67d1fd.
- Symptom: The same command with the same idempotency key got 409.
- Cause: The compared definition had gained the field `retains_nothing`.
- Fix: The comparison ignores it, like the other options.
- Cost: None.
- Test: `SubmissionTest.returnsTheJobOfARepeatedKeyWhateverItsRetention`
