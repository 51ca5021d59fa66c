# A blocked mount outlasted its replacement, and restarted the tasks of other jobs

Found by an independent tester (a model) of [the fix for blocked mounts](blocked-input-mount-leaves-job-running.md); the first row also by its author. Fixed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `umount -l`, a stalled job returned to `running`, without progress. | Retries begin about every 30 s. One that had just blocked on the old mount saw only lookups that the new one answered. | An attempt reads the mount table before its first call on a volume. A lookup counts as a reply only if the ids of the mounts above its path are unchanged. |
| A task of 100 s, of a job that used only S3, took 208 s. No release had this. | Each retry of another job left a blocked thread. `LeakMonitor` charged each as a busy core, and replaced the JVM. | A task in a call on a mount counts as an idle leak. Those together never outpace a running task. |

- **Rejected:** A short timeout after a recent failure, which a new JVM would forget.
- **Result** on real processes, with a FUSE mount that never replies: jobs with an input and with a side file complete about 30 s after the replacement, and the other job takes 106 s.
- **Cost:** One read of `/proc/self/mountinfo` per attempt that uses a directory; not measured. A healthy call is retried if it is inactive for 25 s after its mount has changed.
- **Tests:** `MountCallsTest.failsAPendingCallEarlyIfItsMountHasBeenReplaced`. `SlotPoolTest.countsAnAbandonedTaskAsBlockedOnlyDuringItsCallOnAMount` covers the count, but not its use in `LeakMonitor`, which needs a FUSE mount.
