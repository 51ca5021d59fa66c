# The scan of a script's words misses files, and records secrets (open)

Found by an independent tester (a model) of bbc4e9d1. No fix was tried.

| Symptom | Cause | Test in `ProgramDigesterTest` |
| --- | --- | --- |
| `--resume` published stale rows after an edit of a file that a script names. | `OUTPUT_REDIRECTION` matches Perl's `=>`. `INTERPRETED_FILE` takes an option's value for the script, and is not applied to `source` in scripts. Words are split at quotes and backticks before expansions are detected. | `coversAPathInAPerlHash`, for the first cause |
| A key in inline JavaScript or in a Python tuple reached the decision log. | `ARITHMETIC` makes each word after `let` or inside `((...))` a variable, whose name is stored. This is a regression of bbc4e9d1. | `omitsAQuotedSecretAfterLet` |
| A job with 1,500 ELF side files took 63 s instead of 6 s. | Each gets its own `ldd`. This is a regression too. | None |

Four testers in a row have found new cases in this scan, so further patterns are unlikely to complete it.
