# job_log_shows_cancellation_that_is_undone

- **Symptom:** A job's log showed `cancelled` during a store outage, and the job completed after a recovery.
- **Cause:** `createLog` did not compare with the logged sequence number.
- **Fix:** The log ends before a commit decision or an end that is not in the decision log.
- **Cost:** None.
- **Test:** `RecoveryTest.logShowsNoEndThatARecoveryWouldRevoke`

Found by an independent tester (a model) of client histories. Fixed.
