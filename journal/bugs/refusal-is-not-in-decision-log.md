# refusal_is_not_in_decision_log

- **Symptom:** After `coordinator recover`, a job with a denied publication could not be cancelled. If its parts had been deleted, it completed without an output.
- **Cause:** The start of an attempt was flushed to the decision log, but its refusal waited for an unrelated flush.
- **Fix:** Every change of the publication state requests a flush.
- **Cost:** Up to two more log entries per refused attempt. If the group is lost before that flush ends, the attempt counts as one without a reply.
- **No fix possible for that interval:** A refused PUT leaves nothing in the store, and the lost group held the only record of the reply. The recovered group therefore has the state of [a PUT in flight](successor-completes-job-without-parts.md), which the store can still apply, so it must refuse a cancellation.
- **Test:** `RefusedPublicationTest.logsAnAttemptAndItsDenialWithoutAClientRequest`

Found by an independent tester (a model) of publication. Fixed.
