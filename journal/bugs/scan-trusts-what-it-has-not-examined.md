# The scan of commands trusted what it had not examined

Found by independent testers (models) of resume. In each case, `--resume` published stale rows. All three repeated on a cluster before the fix, and not after it.
The rule is now that what the scan has not examined, or has seen change, makes the stage run again.

| Case | Cause | Fix | Test in `ScriptCorpusTest` |
| --- | --- | --- | --- |
| A file that only a table names, after its first MiB | The remainder was not read. | `TextRemainder` searches it for a slash before the name of a top-level directory. A match is doubt, and so is a text above the limits of hashing. | `noticesAPathBeyondTheFirstMebibyteOfATable`, `pathAtABlockBoundaryOfATablePreventsReuse`, `hugeTablePreventsReuse` |
| A `*.log` input that another program writes during every process | A log that changed counted as the command's output. | It must also be unread. `ReadWatcher` observes that with inotify, and any failure of inotify is doubt. | `noticesALogInputThatAnotherProcessWrites`, which now performs the read, `newLogCountsAsAnOutputOnlyIfItIsNotRead`, `replacedLogPreventsReuse` |
| `path.with_name(f'chr{n}.bed')` | It did not count as a use of the path's directory. | It does unless its argument is a literal, and so do `with_stem` and `os.path.split`. | `computedNameInADirectoryPreventsReuse` |

## Options

| Option | Verdict |
| --- | --- |
| Every text of over 1 MiB is doubt | Rejected. It would end the reuse of each command with an annotation table. |
| Scan a large text completely when it is first named | Rejected. A prefix can match hundreds of files that the size limit then excludes. The remainder is searched last, and only if the result is otherwise proven. |
| Every named log is doubt | Simpler, but `tool --log /logs/run.log` would never be reused. |
| Tell a written log by its option's name | Rejected. `--log` is the input of a tool that analyzes logs. |
| The log's access time | Rejected. `relatime` and `noatime` omit reads. |

## Cost

These stages now run again although they are unchanged:

- A text has an absolute path after its first MiB, even of a file that does not exist. A URL's path does not count.
- A text, other than in a genomic format, exceeds 4 GiB, or such texts exceed 16 GiB.
- Any process on the machine, such as `tail -f`, reads or rotates a named log during the command, or the log's directory does not exist yet, or the user has no free inotify instance.
  A log that a redirection or `open(LOG, "a")` writes is not watched.
- A command with a data file uses `with_name`, `with_stem` or `os.path.split` on another path.

Only a job with retention pays time. Measured at a load average of 180 on 32 cores, three runs each: a worker searches a text once, at 2.7 to 6.1 s per GiB,
or 11 to 23 s with a slash in every fourth byte. A process that names a log takes 12 to 32 ms longer, and holds one inotify instance.
An unchanged side table of 120 MB with genotypes and URLs, and a command that appends to its own log, were still reused.
