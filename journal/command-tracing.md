# Observing what a command depends on

## Problem

Release 0.4.0 guessed a command's dependencies from its text, with 52 regular expressions. Testers kept finding what no text names: a path on the standard input, an installed
package, a computed name. Each gave a stale result in a completed job. A change that the scan did find failed the resumed job, which an unattended night cannot answer.

## Mechanism

A prototype compared the options on a loaded machine (measured, median ms):

| Option | Python with imports (49 plain) | 1,000 processes (923) | Verdict |
| --- | --- | --- | --- |
| **ptrace, with a seccomp `RET_TRACE` filter** | 88 | 1,383 | Chosen. |
| Seccomp notification | 85 | 1,263 | A signal makes `stat` fail with `EINTR`: `[ -f /etc/passwd ]` was false 348 times in 20,000. |
| Landlock | 52 | 885 | Records nothing, and hides no `stat`. |
| `strace --seccomp-bpf` | 83 | 1,607 | Misses interpreters. |

The filter is injected into the stopped child. Installing it on the spawning thread would need no registers, but the child's `execve` would get `ENOSYS` before a tracer could attach.
aarch64 has no filter, only [the observation of signals](bugs/killed-process-output-is-committed.md): its table is easy to check, but no machine was available to run the injection.

**Launch.** A session leader cannot call `setsid()`, so `bash -p` leads the session and the command is its child. dash drops exported functions and names such as `a.b`; `-p` passes them on
and reads no `BASH_ENV`. The price is that `kill -- -$$` fails again, as in 0.3.0: a process cannot both lead a group and start a session. `exec` keeps `ru_maxrss`, so the leader reports the JVM's peak.
Only the tracer, which waits for the child itself, gets the command's own.

**ptrace is not transparent.** The kernel discards an ignored signal, such as SIGCHLD, unless the process is traced. It then shortens a blocking `write` and fails `epoll_wait` with `EINTR`.
`IgnoredSignals` restarts or continues those calls. See also [the other transfers](bugs/ignored-signal-shortens-transfers.md) and [its faults](bugs/tracing-changes-writes-and-timeouts.md).

## Rules that trade reuse against proof

| Question | Rule | Rejected |
| --- | --- | --- |
| Does a modification time count? | If a program examines the file without reading it, or selects times in `statx`. | Always: `ld.so.cache` and cloned scripts have new times on every worker, so nothing would be reused. Only if no process reads it: `find -newer \| xargs cat` was stale. |
| A private file created in `/tmp` | No dependency. | Its absence: every `mktemp` would give each task its own record, and a leaked file would prevent reuse. |
| `__pycache__` | The source stands for an entry that Python checks against it. | `PYTHONDONTWRITEBYTECODE` slows commands, and entries from other workers still differ. |
| Variables | All, as one PBKDF2 digest, with 8 bits each to name a difference. | One PBKDF2 digest each takes 150 ms per variable on a cold JVM. |
| `TMPDIR` | Only if a dependency is below it. | Always: `spotline run` has a new one each time, and reused nothing. |
| A socket | Unproven at `connect` or `bind`, or if it is not a stream. | At `socket`: a JVM probes for IPv6 that way. |

**Undecidable.** `tar` and `cat` make the same calls on a file, `open`, `fstat` and `read`, and only one of them prints its time. No tracer sees which bytes of a result a program uses, nor the clock,
which it reads without a system call. The manual lists these as assumptions.

## The record and its check

Each attempt stores its record under its digest, so a stage's completion replicates only the distinct digests: 3 records of 7 KB for the 214 tasks with commands of the sequencing example, before it had branches.
Records need no merging: if two tasks saw different versions of a file, no worker confirms both. Functions' reads use the same record.

A resumed job applies no reused stage before its `dependency_changes` record, which lists the stages that no worker confirmed. Revoking a stage later would mean undoing completions in the scheduler
and deleting partitions with equal keys on the workers. For that reason a differing *sample* still fails the job.

The leader asks one worker and then doubles, because 800 workers would each hash the same reference. The first version waited for every expected worker, which on a spot fleet is forever. The search now ends after a minute.

## Java code that a library finds by name

Counting the whole jar for every stage with a library would rerun the alignment after any edit. Instead, probes report a library's `Class.forName`, `loadClass` or `readObject`, and only
a stage for which that found an own name depends on the whole jar.

## A file that changes without a new change time

A write through a shared mapping sets the change time only when it dirties a clean page. Content digests are therefore cached per job and per check, and not per worker. Before a file is pinned by its times,
`fdatasync` cleans its pages, for 0.07 ms if they are clean. tmpfs never cleans a page, so there only a digest could tell, which a submission cannot afford for terabytes.

## Cost

Measured with `spotline run` of the sequencing example on 2 workers of 2 slots, alternating `--retain 0`, which does not trace, with the default. The 32-core VM was shared, at a load average of 9 to 35.

| Input | Pairs of runs | Mean compute, untraced | Traced | Added | Single pairs |
| --- | --- | --- | --- | --- | --- |
| 4 samples of 50,000 pairs, before the filter skipped `fstat` | 5 | 98.7 s | 101.9 s | 3.3% | -6% to +9% |
| The same, after | 5 | 95.6 s | 97.8 s | 2.3% | -4% to +15% |
| 2 samples of 200,000 pairs | 3 | 222.1 s | 225.5 s | 1.5% | -7% to +7% |

The noise exceeds the effect, so the goal of 2% is neither shown nor refuted; the smallest input probably misses it. The cost is per process: 10 ms for a shell, and 20 to 25 ms for a pipeline of
bcftools and samtools (medians of 200 alternations).

With branches, the example starts more processes. On an otherwise idle 32-core VM, 4 samples of 100,000 pairs on 12 slots took these compute seconds at commit 91d005bf,
in the order untraced, traced, traced, untraced:

| The VM's wait for its host | Untraced | Traced | Added |
| --- | --- | --- | --- |
| 19.9 s | 219.6, 237.2 | 273.6, 266.7 | 18% |
| 10.8 s | 221.7, 236.6 | 255.4, 265.4 | 14% |
| 3.8 s | 234.0, 231.6 | 239.7, 234.7 | 1.9% |
| 3.1 s | 226.0, 218.3 | 241.8, 231.7 | 6.6% |

The cost follows the host's load. Each stop wakes an idle virtual core twice, and 20 of them were idle.

At 5accba7b, with cheaper supervision, 8 samples of 100,000 pairs ran on 8 × 3 of an otherwise idle VM. Four alternating pairs took 528, 466, 443 and 450 compute seconds untraced, and 515, 493, 453 and 465 traced.
That is -2.5%, 5.8%, 2.3% and 3.3%, so **the goal of 2% is probably missed by about a point.** The first pair waited for its host. The traced runs also retain their data, whose cost was not separated.

### Tracing by itself

Measured at d0844a1c on a 32-core VM that ran nothing else, with 8 samples of 100,000 pairs on 8 × 3: 648 commands, and seven alternating pairs after a warm-up. Both builds retained their data.
The untraced one had `withoutTracing()` in the example, and was patched to omit the [wait for a signal](#no-wait-for-a-signal) too.

| Pair | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Added |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Compute seconds, untraced | 464 | 450 | 442 | 447 | 446 | 385 | 398 | |
| Traced | 472 | 458 | 480 | 470 | 405 | 409 | 385 | 1.6% by the means, 2.7% by the medians |
| Per CPU second of the tools, untraced | 1.283 | 1.266 | 1.259 | 1.267 | 1.270 | 1.249 | 1.266 | |
| Traced | 1.312 | 1.301 | 1.316 | 1.302 | 1.328 | 1.269 | 1.265 | **2.6%** |

The host's speed drifted by 18%, which the last two rows remove, so they are the best estimate: **by itself, tracing misses 2% at this size.** It added 0.7% in the pairs 6 and 7, in which the VM did not wait for its host.
The median wall time was 21.9 s untraced and 23.7 s traced, with overlapping ranges.

About half of the cost seems to arise once per JVM. With `LocalRunner` on a loaded machine (two runs), the first traced command took 1.1 CPU-seconds more in the JVM, the next 80 took 6 s more, and each later 80 took 2.3 to 4 s more.
Each worker above ran only 81 commands, so a larger input should cost less. That has not been measured.

The product's traced commands now omit a wait that untraced ones keep. With 2 samples of 50,000 pairs on 2 × 2, at a load of 67 to 96, three alternating pairs took 62.9, 55.1 and 46.7 compute seconds with `--retain 0`,
and 53.1, 49.2 and 45.8 traced. So turning tracing off gained nothing there. This comparison has not been repeated on an idle machine.

| Change, for the pipeline of bcftools and samtools | Effect |
| --- | --- |
| One `lstat` per path and stop | The handler's time fell from 18 to between 10 and 15 ms. The guess that it dominated was wrong: without any decoding, 24 of 28 ms remain. |
| `fstat` passes the filter | 176 stops instead of 251, and 28 ms instead of 31. Letting every call with `AT_EMPTY_PATH` pass is simpler, but would miss one that has a path. |
| Polling `wait4` for 150 µs after each stop | 17 ms instead of 25. Rejected: it needs an idle core, which a busy worker lacks. |

## No wait for a signal

A task waited 200 ms in its slot, at its end and before each piece, in case a [shutdown signal](bugs/signalled-command-exits-with-zero.md) had shortened a command's output and had yet to reach the sentinel.
The tracer sees every signal before its handler runs, so the wait is now omitted if all of these hold:

| Condition | Otherwise |
| --- | --- |
| No signal but SIGCHLD was delivered | A handler can exit with 0. |
| No process was killed, and all have exited | SIGKILL causes no stop, and a pipeline can ignore the status. |
| No `sigpending`, `sigtimedwait` or `signalfd` | They report a blocked signal without a stop. |
| The command is proven | The peer of a socket or FIFO can be signalled instead. |

The task still sends a byte through the sentinel, which is `cat`, so a signal that was sent before the check is noticed without a wait.
Releasing the slot during the wait would also serve untraced commands. It was not built: it helps only while another task is queued, and each stage's end would still be 200 ms later.

## Open

- A stop costs about 100 µs in this VM, so a command that makes thousands of lookups in a short life, such as a Python start, takes three times as long.
- A file that is created with a fixed name and kept, such as that of `flock`, was absent for the first task, so its stage runs again.
- A stage whose tasks all have different records makes the checking worker read one object per task.

## Stale results that an independent tester (a model) found

The rule "a file that is only written is no dependency" was wrong in two ways, and links were not compared.

| Find | Fix | Cost |
| --- | --- | --- |
| A descriptor that is opened for appending shows the earlier size, as in Python's `f.tell() == 0` before a CSV header. | An open for writing without truncation makes the stage unproven. Recording the size would give the same result, since every run changes it. Tracing `lseek` and `fstat` would slow all programs. | A command with `>> /outside/log` or `touch` always runs again. |
| A truncated file keeps its mode, owner and links: `echo > f; ./f` after `chmod -x`, or `f` replaced by a link to an input. | The record has the target's difference from a new file. An absent path and an ordinary earlier output are equal, so new workers still reuse. | None for ordinary files |
| `test -ef` and `du` after a hard link became a copy | The link count of a file that is examined and not read | A hard-link backup reruns such a stage. Two links that are exchanged remain unseen. |

Open: `cp -p`, `gzip -c FILE`, `tar` and Python's `open(max(files, key=getmtime))` use the modification time of a file that they also read. Their system calls equal those of
programs that ignore that field of the same result, so no tracer separates them. Recording the time of every file that is read would end reuse on
workers that install their tools at boot. No list of directories helps either:

| Rule | Why not |
| --- | --- |
| Record the time outside the system's and the environments' directories | `python3 /data/count.py` after a clone at boot and `gzip -c /data/count.py` after a `touch` make the same calls on the same path, with the same content and another time. The first must be reused, since every night has new workers. |
| Compare the time only if the inode is the same | It notices `touch`, but not a replacement by a copy. Each machine would also have a record of its own, so a check would read 800 of them. |
| Return a fixed time to the command | Tracing must not change a result. |

So a file counts by its content, and the guarantees state the assumption. A time that differs between workers makes the command nondeterministic anyway, which a rebuild or the repeated batch reports.

An absent path is stored as text, unlike one that a Java library tests. `explain` names the program that has appeared on the `PATH`, and a command must use a secret as a path outside its working directory to store it.

Release 0.6.0 changed the rules for [times](bugs/times-are-not-dependencies.md), [absent paths](bugs/secret-path-is-stored-as-text.md) and [the moment of the check](bugs/dependencies-are-confirmed-too-early.md).
