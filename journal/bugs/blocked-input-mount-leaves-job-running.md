# A task that was blocked on a mount left its job `running`

- **Found by:** an independent tester (a model) of the known issues, for uploads; reads, segments and side files stayed open after [that fix](attempts-stay-blocked-on-a-replaced-mount.md).
- **Symptom:** With a FUSE mount that never replies over the input, or over an output with named files, the job was `running` for all of 135 s.
- **Cause:** Only uploads had a watchdog. By reading, a download of side files had not even the idle timeout. And the interrupt of a thread in a `FileChannel` returns only with that thread's system call, so a cancellation could block the worker's loop.
- **Fix:** `MountCalls` applies the upload's rule to every read of an input or side file and every write to the output: no CPU time, and no reply to a lookup for 20 s. The attempt fails as for an outage of the store,
  so the job is stalled with the file's name and never fails. Interrupts run on threads of their own.
- **Rejected:** Looking up the inputs of every inactive task, which would end a long command that has read its input already. A short timeout while the volume answers, because a read can wait minutes for a tape.
- **Result** on real processes: stalled with the file's name after 35 s, for a read and for a named file.
- **Cost:** One insertion into a set per read of a directory input; not measured. Blocked threads stay until the mount returns, or until the worker replaces its JVM for them.
- **Later fixes:** [A replaced mount, and restarts of the JVM](blocked-mount-outlasts-its-replacement.md).
- **Tests:** `MountCallsTest`, `SideFileCacheTest.startsAnotherDownloadWhileAnAbandonedOneStaysBlocked` and `CancellationTest`. The first two test new code, and no test covers their use, which needs a FUSE mount.
