# own_part_damaged_at_rest_is_committed

- **Symptom:** A part that changed at the same length between its upload and the commit was published.
- **Cause:** Only the presence and length of a job's own parts were checked.
- **Fix:** `PartVerifier` reads every file and compares its digest. A leader reads each version once, also if the check is repeated.
- **Cost:** The leader reads the whole output before the commit, 16 files at a time. For a large output, its network link bounds that time. Comparing ETags would be free, but misses a disk's silent corruption.
- **Test:** `CommitVerificationTest.rebuildsPartThatIsDamagedAtTheSameLength`

Found by an independent tester (a model) of the commit verification. Fixed.
