# former_leader_leaves_manifest_without_parts

- **Symptom:** A paused leader wrote a manifest after its successor had completed the job and a user had deleted the output. The manifest stayed.
- **Cause:** The end of its tenure interrupted the check that withdraws such a manifest.
- **Fix:** The publication runs on a thread that the tenure's end does not interrupt, and a PUT without a reply is checked too. Cleanup passes leave such a manifest alone, because a user may be moving the output with the manifest last.
- **Cost:** None.
- **Test:** `ObjectStoreContract.formerLeaderWithdrawsManifestAfterLostReply`, `CommitVerificationTest.endOfTenureDoesNotInterruptAPublication`

Found by an independent tester (a model) of client histories. Fixed.
