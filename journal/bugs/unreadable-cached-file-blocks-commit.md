# An unreadable file in a cache blocked the commit

Found by an independent tester (a model) of the core. Fixed for output files.

- **Symptom:** The store refused one cached file, and the job stalled for ever with `cannot publish the output`.
- **Cause:** Only an absent or changed source counted as damage.
- **Fix:** After a refused copy, the leader reads one byte of the source, because the reply does not say which side was refused. A source that stays refused for 30 s counts as lost, as a checkpoint does, and its branch runs.
- **Cost:** If the whole cache is refused for 30 s during a commit while the output is not, every hit that is not yet copied runs again.
- **Later:** A source that fails with status 500 counts as lost after 10 minutes. A refused descriptor or index is a miss (`StoredCacheTest`), as are up to ten with status 500; more are an outage, which must not make every branch run.
- **Open:** A source whose first byte is readable, and whose copy fails for ever.
- **Tests:** `VerifiedVersionsTest.findsAReusedFileLostOnlyAfterItsRefusalTimeout`, `findsNoReusedFileLostIfItsDestinationIsRefused`
