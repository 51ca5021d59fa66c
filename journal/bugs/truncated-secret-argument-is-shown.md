# A secret at the cut of a command's arguments is not redacted

- **Found by:** An independent tester (a model) of operations.
- **Symptom:** A failure showed 39 of the 40 characters of a secret key that crossed character 500 of a command's arguments.
- **Cause:** The message truncated the arguments before the failure was redacted.
- **Fix:** `CommandProcess` redacts them first. Messages that truncate a record's values are unchanged, so a secret inside the data can still be cut.
- **Cost:** None.
- **Test:** `CommandIsolationTest.redactsASecretArgumentBeforeTheTruncation`.
