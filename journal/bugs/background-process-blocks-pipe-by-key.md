# A leftover background process blocks `pipeByKey`

- Found by: an independent tester (a model) of formats.
- Symptom: The `sleep` of a killed timer delayed or failed each key, also in a job that 0.3.0 had started. A polling shell held its task beyond the idle timeout.
- Cause: The [wait for background writers](background-writer-output-is-truncated.md) applied to every job and process, and one CPU-second in 10 minutes counted as progress.
- Fix: Jobs of earlier releases do not wait, and no job waits for `sleep`. Progress is 5% of a core, or a modified file in the working directory.
- Cost: In a new job, a poller without `setsid` fails the task after 10 minutes: it cannot be distinguished from a process that will write later.
- Test: `FormatVersionTest.jobOfRelease030DoesNotWaitForBackgroundProcesses`, `PipeByKeyTest.ignoresTheSleepThatAKilledTimerLeaves`,
  `PipeTest.waitsForABackgroundProcessThatWritesWithoutComputing`. No test covers the threshold of 5%.

## A background logger

- Found by: another independent tester (a model).
- Symptom: With a monitor that appends to a log, the job was still `running` after 790 s, without a message. 0.3.0 took 1 s.
- Cause: Each modified file counted as progress, without a limit.
- Fix: The task's log names the processes and the remedy after 5 s. Modified files extend the wait to at most 30 minutes, and the attempt then fails with the same text.
- Why the run cannot succeed: `(until finished; do date; sleep 30; done; fetch >>out.txt) >log &` has the same processes, descriptors and writes as a
  monitor until its last step. Any rule that accepts the monitor commits that truncated `out.txt`.
- Cost: A new job with such a monitor needs `setsid`. A real writer that uses under 5% of a core for 30 minutes needs `wait`.
- Test: `PipeTest.killsAndNamesABackgroundProcessThatLogsForever`.
- Open: The job fails, whereas 0.3.0 completes it. `finishesDespiteABackgroundProcessThatLogsForever` is still expected to fail.
- The counterexample, run on both releases: `echo first >result; (for i in $(seq 7); do date; sleep 1; done; echo second >>result) >monitor.log 2>&1 &`.
  0.3.0 commits only `first`, so it completes the monitor's job by the same rule that truncates this one. For 7 s this script behaves as the one that
  the expected failure must accept within 5 s. `PipeByKeyTest.readsAFileThatABackgroundLoggerCompletes` now guards it.
- Considered, not built: Waiting only before the function reads a file through `CommandCall`. That completes a job that reads only stdout, but not
  one that reads a file. It would also accept a truncated file that the command writes, and the function reads, by an absolute path.
