# restored_commit_ignores_damage

- **Symptom:** If a backup holds a job's commit decision, the restored job completes although its published output is damaged. If the whole S3 output is deleted, it fails instead of publishing again.
- **Cause:** Only the decision verifies an earlier output. The publication accepts the job's manifest, and a decided job rebuilds no parts.
- **Not tried:** After a recovery, `JobPublisher.publishJob` could verify a manifest that exists while the commit is logged as unpublished. On damage it must record a denial and `output_found` before it fails the job, so that the cleanup keeps the published parts.

Found by an independent tester (a model) of restores. Open.
