# One unreadable local file stalled a job without end

- **Found by:** an independent tester (a model) who followed the manual as a user.
- **Symptom:** A sample's file had mode 000. The submission was accepted, and the job retried every 10 s.
- **Cause:** `AccessProbes` checked only S3 buckets, and a worker's denial never fails a job, because it may be that worker's fault.
- **Fix:** The submission is refused, with the file's name, if a local input or side file exists on the leader and is not readable there.
- **Cost:** One `access` call per file. A coordinator that runs as another user than the workers now needs the permission too. A file that becomes unreadable later still stalls the job, with its name.
- **Test:** `AccessProbesTest`. It replaces the check of the permission, which root always passes; the tester's script passes with real modes.
