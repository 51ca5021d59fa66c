# A leftover background process blocks `pipeByKey`

- Found by: an independent tester (a model) of formats.
- Symptom: The `sleep` of a killed timer delayed or failed each key, also in a job that 0.3.0 had started. A polling shell held its task beyond the idle timeout.
- Cause: The [wait for background writers](background-writer-output-is-truncated.md) applied to every job and process, and one CPU-second in 10 minutes counted as progress.
- Fix: Jobs of earlier releases do not wait, and no job waits for `sleep`. Progress is 5% of a core, or a modified file in the working directory.
- Cost: In a new job, a poller without `setsid` fails the task after 10 minutes: it cannot be distinguished from a process that will write later.
- Test: `FormatVersionTest.jobOfRelease030DoesNotWaitForBackgroundProcesses`, `PipeByKeyTest.ignoresTheSleepThatAKilledTimerLeaves`,
  `PipeTest.waitsForABackgroundProcessThatWritesWithoutComputing`. No test covers the threshold of 5%.

**Open:** Another independent tester (a model) left a monitor that appends to a log. Each write counts as progress, so the job was still `running` after 790 s; 0.3.0 took 1 s.
No fix was tried. The wait stays, because a truncated output is worse (`PipeTest.finishesDespiteABackgroundProcessThatLogsForever`).
