# The scan of a script's words missed files

Found by four independent testers (models) of resume in a row. `--resume` published stale rows after an edit of a file that a script named after
Perl's `=>`, in a sourced file, with a quoted glob or backticks, or after an interpreter's option.

- **Cause:** Patterns of shell syntax decided where a word ends, what a variable is, and which file is a script. Unknown syntax lost a dependency.
- **Fix:** What exists decides. `PathScanner` follows the text through the file system from each slash, and `NameScanner` looks up every word in the
  environment, on the search paths and beside the script. Any text file that is reached is scanned in turn. A partial name covers the entries that start
  with it, and `DerivedNames` covers `${FASTA%.fa}.gtf`. A directory reruns the stage: a digest of its entries would fail the job after an unrelated change.
- **Remaining patterns:** `IgnoredText` removes comments and written paths. Syntax that it does not know counts as a read, but code that it takes
  for a comment is lost. Others add the home directory or a script's own directory.
- **Oracle:** 27 Bash, Python, Perl, awk and Node scripts ran under `strace -f`. The first version missed a read in nine, and six of those are fixed.
  The other three build a name from parts: `${NAME}tool`, `cd /; cat data/x` and `os.path.join("/", "data")`. Six run again although unchanged.
- **Cost:** A word that happens to name a program, a variable or an adjacent file counts, so a change of that fails the resumed job, with the `--rerun` to add.
- **The promise checker** took its hang trigger by reading a directory, so its pipe stages were never reused. It now takes it with `mkdir`, and its resumable jobs have a pipe whose reuse it requires.
- **Tests:** `ScriptCorpusTest` and `ProgramDigesterTest`.

## What no scan can cover

| Case | Reason |
| --- | --- |
| A name that is computed, comes from the input, or is compiled into a program, such as Python's `site-packages` | No text has it. [Tracing](resume-ignores-external-reads.md) needs `ptrace`, and shows no variables. `noticesAPathThatNoTextContains` is expected to fail. |
| Whether a path is read or written | That is the program's decision. An output beside a named prefix counts as an input (`ignoresItsOwnOutputBesideAPrefix`). For a `*.log` file, [inotify decides](scan-trusts-what-it-has-not-examined.md). |
| A wildcard directly in a temporary directory | Its entries differ on every worker. |

Two limits bound what each task reports. Of the names that do not exist yet, 1,024 count, the likely variables first. In the arguments of `runCommand`,
which differ for each key, only `$NAME` and upper-case names in code do.
