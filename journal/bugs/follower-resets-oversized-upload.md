# follower_resets_oversized_upload

- **Symptom:** A follower reset the connection of a client that sent a jar of over 512 MiB.
- **Cause:** It checked the leadership before the size, and discarded only 512 MiB before `not_leader`.
- **Fix:** The size is checked first, and every error reply to an authenticated client is followed by discarding the rest of the body.
- **Cost:** A coordinator reads the whole body of a request that it refuses.
- **Test:** `SubmissionTest.followerAnswersAClientThatSendsAnOversizedJarBeforeItReads`

Suspected by an independent tester (a model). Fixed.
