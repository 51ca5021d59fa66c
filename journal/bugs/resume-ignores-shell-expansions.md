# `--resume` ignored shell expansions and the libraries of side files

Found by an independent tester (a model) of resume. A resumed job published stale rows after a change of a file or tool named in
`${NAME:-default}`, of a match of `/data/*.txt`, or of a shared library of a binary side file. Unit tests confirmed the tester's leads too:
`(( NAME ))`, `let`, `cd ~`, braces, and a side script without an extension or shebang.

- **Cause:** No reading of the words knew that syntax, and a side file was examined only if its name or shebang marked it as a script.
- **Fix:** A default is split into words. A wildcard, brace or substitution in an absolute path names the directory before it, which
  reruns the stage. `ldd` runs once for each binary side file. A side file that follows an interpreter in the command counts as a script.
  `awk '$5 ~/,/'` no longer names the home directory.
- **Options:** Reading every side file as a script would store parts of a password file as variable names.
- **Cost:** A stage that reads `/data/*.txt` or `/data/$NAME` runs again even if nothing has changed.
- **Open, costs time only:** A directory in a trailing comment, over 256 Perl variables, and a command's own output beside a named prefix
  rerun the stage. Removing text after `#` would also remove code after `echo " #"`, and a Perl name can also occur in a shell command,
  so neither is safe without a parser. A side script's words are digested again for each process.
- **Tests:** `ProgramDigesterTest`. [Another scan](script-words-are-misread.md) has since replaced these patterns.
