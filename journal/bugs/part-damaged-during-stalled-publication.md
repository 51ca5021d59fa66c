# part_damaged_during_stalled_publication

- **Symptom:** A part that was overwritten at the same length during a stalled publication was committed.
- **Cause:** Digests were compared only before the decision.
- **Fix:** Each attempt first verifies the versions that this leader has not read. Damage fails the job.
- **Cost:** One more listing of the parts and read of the file lists per attempt. A successor reads an unpublished output again.
- **Test:** `CommitVerificationTest.failsJobWhosePartIsDamagedDuringAStalledPublication`

Found by an independent tester (a model) of the commit. Fixed.
