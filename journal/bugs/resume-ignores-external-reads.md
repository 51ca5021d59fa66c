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

The probes also miss the failure of a write. [External XML entities](resume-ignores-xml-entities.md) are covered now.
