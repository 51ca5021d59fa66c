# A reused command had used a time that was not recorded

Found by independent testers (models) of reuse and of the known issues. Fixed, except for the two cases below.

- **Symptom:** A stale hit after a change of only the time of a file that a script sorts by `getmtime` and then reads, of a link, or of the clock (`date +%s`). Also after a change of a directory's link count, a data file in `__pycache__`, the target of a renamed directory, and after the deletion of outdated bytecode.
- **Cause:** A time counted only for a regular file that its program did not read, so the default was to ignore it.
- **Fix:** The default is reversed. A status that is requested by name counts, for links and most directories too. The exceptions are software that the program loads, and five programs whose output does not depend on the times of their inputs. `gzip` and `pigz` count although they use a descriptor. `date` makes a command unproven. Bytecode counts by its content if Python accepts it although its source has changed later.
- **Options:** Recording the time of every file that is read ends the reuse of `bwa` on workers that copy the reference at boot. Treating such a difference as a reason for one spot check proves nothing about the other branches, and gives each machine its own records.
- **Cost:** A command that runs `date`, even for a log, is never reused. One that copies or examines a data file runs again if new workers have it with another time. The sequencing example is still reused.
- **Open:** The clock is read through the vDSO. Hiding the vDSO would make the reads visible, but not their use: Bash, Python and bwa read the clock at every start. (That follows from their behavior; I did not build it.) The same holds for `fstat`. Both have a test that is expected to fail. Outdated bytecode that is copied after its source is not recognized.
- **Test:** `CommandObserverTest`. Three of its scripts used `date` only for changing text, and now use `echo $$`. Its edit of a file now keeps the file's time, so that only the content can reveal it.

## A second attempt

- **An open file's time** now counts, unless its reader is a shell, one of some twenty text filters, a decompressor or one of the five programs above. A program's standard input counts as read.
  The cost: a Python script or another aligner that reads a data file by path runs again if new workers have that file with another time. Side files, shared volumes and images are unaffected.
  One of the tester's 42 scripts, `python_data`, was a hit and now runs again for that reason. bwa, samtools and bcftools are still reused.
- **An entered directory's time** counts if one program has examined two directories of one parent, which a comparison does and the resolution of a path does not.
  The first version also counted Python's module directories, whose times change when it writes bytecode, so that such a command was never saved. Listed directories are therefore excepted.
  Counting every examined directory was rejected: `realpath` examines `/data`, which gains an entry each night.
- **The clock** stays open. With a preloaded library that counts reads of the real-time clock (measured), `bash -c :` made 3, `python3 -c 1`, `perl -e 1`, an empty `awk` program and `samtools markdup` 1 each, and `bwa mem` 4.
  A script that uses the time made one more. So treating a read as a use ends the reuse of every command, and a count of start-up reads would differ by version, and be exceeded by any log line.
- **Still open:** the clock; one entered directory that is compared with a file or with a directory elsewhere; a descriptor other than 0 that a shell opens for a program.
- **Tests:** `noticesTheTimeOfAnOpenFile` and `noticesTheTimeOfADirectoryThatItEnters` were expected to fail, and pass. `noticesTheTimeOfTheOnlyDirectoryThatItExaminesAndEnters` is expected to fail.

## A third attempt

- **Inherited descriptors.** Each regular file that a program has open at its `execve` counts as read, not only descriptor 0.
- **Archivers.** `gzip`, `tar`, `zip`, `cpio`, `rsync`, `7z` and `cp -p` have no exception for software. The loader and the C library open their own files with `O_CLOEXEC`, and `gzip` does not, which separates them.
  The wrong guess was that this holds for all: glibc opens `gconv-modules.cache` without it, and examines `nsswitch.conf` by name, so those are listed. `tar` also missed the time of the directory that it was given.
- **One entered directory** counts if a program gets its status by name without that of its parent, and the command reads data below it.
  Exempt are the targets of `chdir`, which each new shell examines, directories with loaded software, into which Python writes bytecode, and those in which a shell expands a glob.
- **Cost:** `test -d /data/ref && tool /data/ref/genome.fa` runs again once that directory gains an entry. One listing of `/proc/PID/fd` per executed program, except for shells and text filters.
- **What remains cannot be observed.** A tracer that removes the vDSO from the auxiliary vector turns each read of the clock into a system call. Measured with one:

  | Uses the value | Does not | System calls of each | Reads of the clock |
  | --- | --- | --- | --- |
  | `perl -e 'print $^T'` | `perl -e 'print $^F'` | 236, in the same order | 1 |
  | `bash -c 'printf "%(%s)T" -2'` | `bash -c 'printf "%(%s)T" 12'` | 196, in the same order | 3 |
  | `awk 'BEGIN{print srand()+srand()}'` | The same with `-` | 69, in the same order | 3 |

  The reads at a program's start can reach its output, so no count separates them, and a sound rule would end the reuse of every shell script.
  The same holds for a directory: a program that prints the time of the last of `lstat("/a")`, `lstat("/a/b")` makes the calls of one that resolves that path.
  Returning a false time would change results, and a second run at another time proves nothing about the next night's date.
- **Tests:** `CommandObserverTest.noticesAnotherChange`, `noticesTheTimeOfTheOnlyDirectoryThatItExaminesAndEnters`, `staysValidOnANewWorker`, `archiverDependsOnNoTimeOfItsOwnSoftware`
