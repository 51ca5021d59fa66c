# publication_refused_with_status_400

- **Symptom:** A job whose manifest the store refused with status 400, as for a required encryption header, stalled and could not be cancelled. With an expired token too, each retry logged and sent a real attempt.
- **Cause:** The probe took every status 400 as the reply to its wrong `Content-MD5`, and only an access error counted as a denial.
- **Fix:** The probe is refused if its error concerns the token, or repeats that of the PUT. Every error but an outage is a denial.
- **Not chosen:** Accepting only `BadDigest`. A store with another code would never publish after one refusal.
- **Cost:** Each new leader sends one real attempt to learn the error.
- **Test:** `StoreFaultTest.startsNoAttemptWhileTheStoreRefusesTheManifestWithStatus400`

Suspected by an independent tester (a model) of publication, and reproduced through a proxy. Fixed.
