# `--resume` ignored what a function or a script reads by itself

Found by an independent tester (a model) of resume. A job reused the old rows after a change of a file or an environment variable that a
function read, or of a module, tool or shared library behind a command, unless a sample happened to differ.

- **Cause:** Only the files that a command's arguments named were recorded.
- **Fix for functions:** The worker's class loader inserts a probe before each call of a JDK method that reads from outside the JVM, in own code
  and in libraries. Files, variables and properties are digested, and travel with the digests of programs. Any other read, such as a directory,
  a process, a socket or native code, makes the stage run again. Reads are kept per class loader, because a static field can cache them, and count for
  each stage that can reach the reading method.
- **Fix for commands:** A word's digest covers what it leads to: shared libraries, a script's words, variables and adjacent modules, and a data file's
  indexes. A directory, or a file that changes during the command, makes the stage run again.
- **Second fix:** An independent tester (a model) found misses: scripts among the side files, an index named by its prefix, `~/`, shell arithmetic, a sourced
  file on the `PATH`, a script's parent directory, a subclass of `File` and `setSystemId`. Each is now recorded, or reruns the stage.
- **Third fix:** That tester also found that a script's huge file was read in full, and that a secret with a slash was stored as an absent path. A dependency
  of over 256 MiB counts by size and change time, and an absent path only under an existing top-level directory.
- **Options:** Rerunning each stage that *can* read would include every use of a library, since nearly all have such code.
- **Cost:** Each worker's JVM reads a recorded file once in full, and runs `ldd` once per program. The promise checker's jobs now only write their log and triggers.
  The nightly pipeline and the sequencing example reuse every stage ahead of their outputs, as before.
- **Tests:** `ExternalReadsTest`, `ProgramDigesterTest`, `ResumeIT.changedFileThatAFunctionReadsFailsTheJob` and `stageThatListsADirectoryRunsAgain`.

## Open

A program can read a file or a variable that neither the command nor its scripts name, such as an installed Python package.
`ScriptCorpusTest.noticesAPathThatNoTextContains` is expected to fail. [The scan has since been replaced](script-words-are-misread.md).

| Rule | Result |
| --- | --- |
| Never reuse a stage with a command | The sequencing example would repeat `bwa mem` and all after it, far above the 10% that a fix of its last stage may cost. |
| Trace system calls | Tried by hand with `strace -f`, and not built. It shows files: 141 paths for `bwa mem \| samtools sort`. It cannot show variables, which a process reads from its memory: the trace of a script that printed one did not contain its name. Each worker would need `strace` and the permission to use `ptrace`. |
| Compare the whole environment | Variables such as `HOSTNAME` and `INVOCATION_ID` differ between workers, so nothing would be reused. |
| Give commands a fixed environment | Commands that follow the documentation of 0.3.0 rely on inheriting it. |

Two prototypes then observed the reads of real commands. Neither was kept: `submit` retains by default, so every job would run under the observer, also one that is never resumed.
Times are medians of five runs, at a load average of 180 on 32 cores.

| Command | `strace -f --seccomp-bpf -e trace=%file,getdents64` | An `LD_PRELOAD` library around `open`, `fopen` and `getenv` |
| --- | --- | --- |
| `cat` of a computed path | Seen for the test's reversed path | Seen for a plain path |
| Python with imports | 186 paths, of which 14 are directories, for five standard modules. 57 ms became 115 ms. A stage can record 256. | Seen |
| 200 short processes | 0.86 s became 1.96 s. | Not run |
| `sha256sum` of 100 MB | No slowdown | Not run |
| A binary built with `-fsanitize=address` | **Exits with 1**: LeakSanitizer needs `ptrace`. | **Exits with 1**: its runtime must be the first library. |
| A command that itself uses `ptrace` | **Exits with 1.** | Not run |
| A process that is started with `setsid` to outlive the command | **The tracer waits for it.** | Not run |
| A static binary | Not run | **Its read is missed.** |
| A variable that Perl or Python reads | **Missed** for Perl | **Missed**: both copy `environ`. |

So neither proves equality, and both break working commands. Two observers outside the process were not built: fanotify needs `CAP_SYS_ADMIN` to watch a mount, and inotify
names no process and needs a watch for each directory, so it serves only [for named logs](scan-trusts-what-it-has-not-examined.md). Tracing only at the resume has no earlier digest to compare with,
and change times differ on each new machine.

The probes also miss the failure of a write. [External XML entities](resume-ignores-xml-entities.md) are covered now.
