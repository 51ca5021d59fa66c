# Attempts stay blocked on a mount that has been replaced

- Found by: an independent tester (a model) of [the repeated probe](worker-stays-quarantined-after-remount.md). 0.3.0 hangs too.
- Symptom: After `umount -l` and a new mount, the job was `running` for 300 s without progress or a stall reason. Before that fix it was `stalled`.
- Cause: A later probe ends the outage, but nothing ends the attempts that are blocked on the old mount. In one case a later attempt did not finish either, for an unknown reason.
- An independent tester (a model) of the known bugs found that an upload to a blocked output mount also left the job `running` without a replacement, because every uploading attempt counted as progress.
- Fix: `UploadWatchdog` fails an upload to a directory whose thread has used no CPU time, while a lookup of the output has not returned for 20 s. If the volume answers, a sync may take 20 s plus 1 s per 100 kB.
  The report does not wait for the thread. It is a failure of the store, so the job is stalled with the output's name, does not fail, and completes once a retry finds a working mount.
- Options: Counting the uploaded bytes needs a callback through every store, and shows nothing during a sync.
- Cost: Each retry on a blocked mount leaves two threads behind until the mount's calls end. Reads and segments were [fixed later](blocked-input-mount-leaves-job-running.md).
- Test: `UploadWatchdogTest` covers the rule. Only the tester's two scripts cover its use, because they need a FUSE mount: the job is stalled within 80 s, and completes 26 s after its submission if the mount is replaced.
