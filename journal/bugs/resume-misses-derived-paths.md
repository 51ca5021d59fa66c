# `--resume` missed derived paths and logs beside a prefix

Found by an independent tester (a model) of 8fc4b25b. A resumed job published stale rows after an edit of `$PREFIX.log`, of an index of `${FASTA%.fa}`,
of a file under `$(dirname "$FASTA")`, or of one that a table of over 1 MiB lists. Commands with `$PWD/` or the word `service` lost their reuse.

- **Cause:** A log that no text named in full was dropped. Only complete derived names counted, and a large table was not read.
- **Fix:** Such a log counts by its content. A name without its extension is a prefix, and `db_h` is an index of `db`. A script that takes the directory of a path reruns the stage, if the command
  has a data file, and so does a path in the first MiB of a larger text. `$PWD` is not substituted, and `/usr/sbin` counts as `/usr/bin` does.
- **Open:** An installed script that uses its own location
  and any computed path runs again. The creation of a named but unused directory fails the resumed job (`ignoresTheCreationOfAnUnusedDirectory`).
  An empty directory cannot count as absent, since `[ -d DIR ]` tells them apart, and the worker's check comes too late to run the stage again instead.
- **Cost:** [Some unchanged stages run again](unchanged-stages-are-no-longer-reused.md).
- **Tests:** `ScriptCorpusTest.noticesAnEditOfAFileWithADerivedPrefix`, `pathInALargeTablePreventsReuse` and `computedNameInADirectoryPreventsReuse`.
