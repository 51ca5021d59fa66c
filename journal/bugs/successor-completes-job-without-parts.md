# successor_completes_job_without_parts

- **Symptom:** A leader dies with the manifest's PUT in flight, and all S3 parts are deleted before its successor publishes. The job completes without an output. Likewise, a dead leader's late PUT can leave a manifest in an output that was deleted after the job.
- **Cause:** A PUT leaves no evidence but the manifest. After "published, then moved" and after "deleted, never published", the store and the log are equal, so any answer is wrong for one of them.
- **Fix:** Each attempt at the PUT is first in the decision log, and a refusal is replicated. A successor fails the job unless a PUT can have been applied. This covers a leader's death during a store outage, throttling or a denial, which can last for hours.
- **Later fix:** An independent tester (a model) of the known issues showed that a PUT which is applied after the deletion also completed the job, without any crash. That leaves evidence, a manifest without any file, so the job now fails. It costs one request per commit. A consumer that moves all parts but not the manifest before the job has completed now fails it too.
- **Last fix:** A job all of whose files are gone now fails in every case, with "deleted or moved before the job had completed". The proof below still shows that the two executions are equal, but its choice was wrong: the manual allows a move only after the completion, so both violate it, and a needless rerun is better than `completed` without an output. The price is a failed job if a watcher moves the whole output as soon as the manifest exists, while the leader dies or the PUT's reply is lost, and for a restored job whose output has been moved.
- **Open:** The deletion of only some parts between the last verification and the PUT. Readers refuse that output. Checking all parts afterwards only moves the interval.
- **Proof for a PUT:** The leader logs its attempt, sends the PUT and dies. In one execution the store applies the PUT, and a user moves the output. In the other the PUT is lost, and a user deletes the parts. The log, the Raft state, the workers and the store's objects are then equal, so the successor decides the same in both. `failed` is wrong in the first, `completed` in the second, and a wait never ends in either. Only the second violates the assumption that nothing else writes under a job's output, so the successor completes the job.
- **Rejected, not built:** The decision could name a multipart upload of the manifest, which can be completed once and aborted. That would stop the late manifest. It would not stop a completion without an output: S3 has no condition on other objects, so a completion in flight succeeds after the deletion too. It would also break users of 0.3.0, whose documentation names the PUT: a notification on `s3:ObjectCreated:Put` would no longer fire.
- **Test:** `InterruptedPublicationIT`, with `failsJobWhosePartsWereDeletedBeforeThePutWasApplied` and `completesNoJobWhosePartsWereDeletedBeforeThePut`

Found by an independent tester (a model) of the commit verification. Partly fixed.
