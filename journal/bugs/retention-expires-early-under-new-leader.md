# retention_expires_early_under_new_leader

- **Symptom:** Retained data expired at once under a new leader whose system clock was ahead.
- **Cause:** A leader continued its predecessor's clock only for unfinished jobs.
- **Fix:** It also does while a job retains data.
- **Cost:** Reported times keep the earlier leader's offset for that long.
- **Test:** `ClockSkewTest.keepsRetainedDataUnderLeaderWhoseClockIsAhead`

Found by an independent tester (a model) of resume. Fixed.
