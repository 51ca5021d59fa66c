# The scan of commands missed mappings and derived directories

Found by an independent tester (a model) of c4597843. Each of the first three cases made `--resume` publish stale rows.

| Case | Cause | Fix | Test in `ScriptCorpusTest` |
| --- | --- | --- | --- |
| A prefix or directory in JSON or YAML of over 4 KiB | A text without a shell's operators counted as a list of words. This was a regression. | The colon of a mapping is an operator. | `noticesAPrefixInAConfigurationOfSeveralKibibytes` |
| `dirname` beside awk's `$0` | The statement counted as a use of the script's own location. | `$0` in single quotes is ignored there. The first fix paired quotes wrongly, as another tester found. | `noticesADerivedDirectoryBesideTheRecordVariableOfAwk` |
| `dirname "$TOOL"` | The program's lookup had to be in the same statement. | It can be anywhere in the text, and so can the assignment of an absolute path. | `noticesTheDirectoryOfAProgramInAVariable` |
| Open: each worker hashes unread files that share a stem with a named one, or that a short list names. That was 12 GiB and 10 s. | The scan cannot know that they are unread. | [A job that retains nothing is not scanned](scan-without-retention.md). | `ignoresAnUnreadFileWithTheStemOfANamedOne` |

The cost is that more unchanged stages run again: those with `mkdir -p "$(dirname "$OUT")"` and any absolute path in a variable, with a directory in a JSON report, or with over 2 MiB of small JSON files. Python's `with_name(f'chr{n}.bed')` [counts as `dirname` does](scan-trusts-what-it-has-not-examined.md).
