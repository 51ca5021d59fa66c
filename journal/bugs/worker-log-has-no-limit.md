# A job's output grows the worker's log and its filter without limit

- Found by: a review (by a model) of the open bugs.
- Symptom: Output without a line break stayed in the memory of `sed`. A job that prints could fill the disk of a local cluster.
- Cause: `sed` buffers a whole line. Nothing rotated a local cluster's log files, as systemd and Kubernetes do with theirs.
- Fix: `cut` ends a line after 1 MiB. Its end could be a part of a secret, so only its first 200 bytes are kept, after the redaction.
  A local cluster's worker checks its log every second, and moves the last 64 MiB of a larger one to `NAME.log.1`.
- Cost: Two more small processes per worker with a secret. A line that is written between the copy and the truncation is lost from the worker's own log.
- Test: `WorkerLogRedactionIT.truncatesALongLineAndRotatesTheLog`, `LogRotationTest`
