# Dedicated JVMs

## Problem

In 0.2.0 all jobs shared a worker's JVM ([job-isolation.md](job-isolation.md)), with four consequences.

- A worker's time zone and locale, and another job's `Locale.setDefault`, changed results.
- A native library can be loaded by one class loader, and `DriverManager` looks for drivers once per JVM, so such jobs ran only once.
- Workers load a job when it starts, so an initializer that killed the JVM crashed all of them, with the other job's tasks as suspects.
  Nothing counted, and neither job ended: 60 crashes in 140 s.
- One job's static cache gave another an `OutOfMemoryError`.

## Options

None but the last was built; the others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Compare the settings after each task, and fail the job | It misses the common idiom of set, use and restore, during which another job's task formats wrongly. It remains as a second check, for reflection. |
| Refuse the calls | A user cannot remove `Locale.setDefault` or `System.load` from a library. |
| Settings per thread | Possible for properties and the time zone, but `Locale` is final, and registries and libraries remain. |
| An agent in the JDK's setters | It sees reflection too, but every start would pay for the instrumentation. |
| Swap the settings between jobs, with a lock around job code | No restarts, but only for state that can be restored. A waiting head would have to release the lock. |
| A JVM for every job | 44 to 56% more CPU time for a short job (job-isolation.md). |
| Restart at once when a job changes the JVM | All workers load a job at the same moment, so the whole fleet would lose its attempts, and its partitions for a second. |
| **Dedicated JVMs only for jobs that need them** | Chosen. |

## Design

The class loader already reads each class to verify its CRC. It now also searches the constant pool for the JDK's JVM-wide methods, before
it defines the class. That needs no rewriting, and covers method references. A class that only refers to such a method is a false
positive, which costs restarts and never a result.

A job that is alone in its JVM takes it over in place. Otherwise the worker aborts the job's attempts and only then throws, because job
code can catch the exception. `JvmAllocator` divides the fleet by max-min fairness over each group's peak demand, and a worker changes
sides through the supervisor's restart. All of that is soft state: a new leader learns it from the registrations.

A JVM that follows another loads a job only for a task, so that a crash in an initializer has a suspect and counts.

### Reflection

| Option | Result |
| --- | --- |
| A class counts if it has a setter's name as a string and names the setter's class | Built first. It missed a computed name, and a name in another class, if the change was undone before the next result. Deleted. |
| Every class that refers to `Method.invoke` counts | Not built. 314 of 37,737 library classes use reflective calls, so many jobs with a library would end each JVM that they ran in. |
| **Insert a check of the actual target before each reflective call** | Chosen: `ReflectionGuard`. |

The check has no branch, so the class keeps its stack map frames. Of those 314 rewritten classes, the 249 whose dependencies were present passed the
JVM's verifier. Examining and rewriting took 38 µs per class, against 20 µs before (measured, at a load average of 22). A job without reflective calls runs
its original bytes. What the guard cannot see counts as JVM-wide: a method reference to `Method.invoke`, reflection on reflection, a handle that does
not reveal its method, `java.beans.Statement`, `defineClass`, the manifest's `Class-Path`, and `System.getProperties`, whose result any class can change.
That raised the matching classes from 27 of 31,246 to 37 of 37,737.

Private access to the JDK counts too ([bug](bugs/private-jdk-field-changes-other-job.md)). Not covered: concurrent `LocalRunner` runs in one process.
A job's `aws.*` properties also reach the store client of its dedicated worker.

## What failed

The first version separated jobs after one crash, and restarted four workers at a time. With seed 11703 of the promise checker, one
transient SIGSEGV among three jobs on four workers caused 21 further restarts in 30 s. One worker had a wrong secret. It was always the
least loaded, so it was the first to be given away, and it got a new id each time. Its faults counted as those of several workers,
and failed a healthy job. Now faults count per machine, no job fails while a worker restarts on request, a worker that has failed a job
moves last, and separation needs a second crash.

The settings were first compared only when a task ended. A divided task stores pieces earlier, and the next JVM adopted them: seeds 13011,
13012 and 13021 had wrong output. Now `WorkerJob.postResult` compares them for every result that a job's thread passes to the worker loop.

A group can consist of one broken worker, so a group whose machines have all failed exchanges one with another group.

## Cost without faults

Measured: e26fe42, with the activity marks of b6be9f8, against its parent. Five pairs of simultaneous runs on 2 × 1 workers, on 32 cores
at a load average of about 80.

| | Before | After |
| --- | --- | --- |
| Nightly pipeline at `small`, seconds | 8.29, 8.12, 9.77, 10.80, 7.48 | 8.41, 7.86, 9.87, 10.73, 7.86 |
| Its workers' CPU seconds | 27.5, 30.7, 32.2, 32.2, 29.1 | 28.4, 30.5, 32.7, 31.9, 29.7 |
| Trivial job, median of nine, ms | 67, 69, 81, 66, 81 | 73, 70, 81, 74, 86 |
| CPU seconds of those nine | 1.95, 1.42, 2.00, 2.32, 2.41 | 1.89, 1.32, 1.97, 2.35, 2.57 |

That is +1% of CPU time for the pipeline, within the noise, and 0 to 8 ms for the trivial job. Four alternating pairs on 3 × 1 workers
were worse: 6.7, 6.9, 9.6 and 7.2 s before, and 7.8, 7.7, 11.5 and 7.5 s after. The load changed during those runs, and the simultaneous
ones did not reproduce the difference. An idle machine was not available.

## Hanging tasks

A task that hung on every attempt never ended its job. A limit on a task's duration would fail valid long tasks, so the limits are on
the time since its last record: 30 minutes without CPU time, and 6 hours with it. Both are estimates.

- The CPU time is the whole job's on that worker, including its child processes and the common pool. One thread's would fail a task that
  waits for a table that another task builds. The price is that a hang is found only once the job's other tasks on that worker are done.
- The threshold is 0.1% of a core. A command that polls can exceed it, and then ends after 6 hours. A higher one would fail commands that
  call a remote service for each line.
- The failure is reported before the cancellation has taken effect, because a busy loop ignores it.

## Changed input files

The change time detects an edit that restores the size and the modification time. It cannot be in every ETag: the directory store
publishes by `link` and `rename`, which set it. It also cannot be compared after a change of the link count, because a job's output
consists of hard links whose other names are deleted later, possibly after the next job has pinned them.
