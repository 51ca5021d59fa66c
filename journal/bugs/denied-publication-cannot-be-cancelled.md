# denied_publication_cannot_be_cancelled

- **Symptom:** If the leader may not write the manifest or rename the staging directory, the job stalled and could not be cancelled. Deleting its S3 parts then completed it. The parts of a failed publication stayed.
- **Cause:** Every failed attempt counted as one that may have published.
- **Fix:** The leader that has decided a commit tracks whether its atomic step may have been taken. If not, absent parts fail the job, a denied job can be cancelled, and `is_commit_abandoned` lets the cleanup delete the parts.
- **Cost:** One field in the end record. After a change of leader that knowledge is gone.
- **Test:** `CommitVerificationTest.cancelsJobWhosePublicationIsDeniedAfterTheDecision`, `StoreFaultTest.reportsAPossiblePublicationOnlyOnceTheManifestWasSent`

Found by a reader (a model) of the documentation. Fixed.
