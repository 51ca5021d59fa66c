# Errors of background work had lasting effects

Found by a developer (a model), by reading; the last row by the promise checker.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An unchecked exception in the garbage collector ended the tenure. | [Its steps](one-error-stops-all-collections.md) caught only `IOException`. | It is logged, and the next step runs. | `GarbageCollectionTest.deletesExpiredResultsDespiteAnUncheckedErrorOfAnEarlierStep` |
| After one refused copy, a process read every later copy to verify it. | The refusal counted as a property of the server. | It asks again after 16 copies, and doubles that number with each refusal. | `VerifiedVersionsTest.requestsChecksumsOfCopiesAgainAfterOneRefusal` |
| A submission that a lost leader had begun kept unfinished uploads for an hour. | A use without a job resembled a submission in progress. | Only the submissions of the current tenure can be in progress. | `AbandonedSubmissionTest` |

- **Cost:** A server without such checksums gets one further refused copy per doubling, up to one in 16,384.
- The tester's script for the last row no longer reached its trigger, because a small file is now copied in one request. With a file of 20 MB it passes.
