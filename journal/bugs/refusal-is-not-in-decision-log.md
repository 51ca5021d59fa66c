# refusal_is_not_in_decision_log

- **Symptom:** After `coordinator recover`, a job with a denied publication could not be cancelled. If its parts had been deleted, it completed without an output.
- **Cause:** The start of an attempt was flushed to the decision log, but its refusal waited for an unrelated flush.
- **Fix:** Every change of the publication state requests a flush.
- **Cost:** Up to two more log entries per refused attempt. If the group is lost before that flush ends, the attempt counts as one without a reply.
- **Test:** `RefusedPublicationTest.logsAnAttemptAndItsDenialWithoutAClientRequest`

Found by an independent tester (a model) of publication. Fixed.
