# successor_completes_job_without_parts

- **Symptom:** A leader dies between the decision and the manifest's PUT, and all S3 parts are deleted before its successor publishes. The job completes without an output. Likewise, a dead leader's late PUT can leave a manifest in an output that was deleted after the job.
- **Cause:** A PUT leaves no evidence but the manifest. After "published, then moved" and after "deleted, never published", the store and the log are equal, so any answer is wrong for one of them.
- **Attempt:** The leader that has decided the commit now knows whether it has sent the PUT, and fails the job if not. A record before the PUT would shorten the interval for a successor, but not remove it.
- **Open:** The decision could name a multipart upload of the manifest, which can be completed once, like a staging directory. That was not tried. It changes the documented atomic step, on which bucket notifications, the promise checker and the fault tests rely.
- **Test:** `InterruptedPublicationIT`, expected to fail.

Found by an independent tester (a model) of the commit verification. Open.
