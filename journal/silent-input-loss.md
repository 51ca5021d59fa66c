# Input and output that were dropped without a message

## Problem

Jobs completed with missing or mixed rows: `pipe` with a process substitution returned 0 or 1,000 of 1,000 rows, globs
skipped directories, VCF genotypes were mixed by position, and `writeTsv` wrote values that read back as null. Jobs of
0.1.0 must still rebuild the same partitions, so no fix may change the records or bytes of valid data.

## Decisions

| Case | Chosen | Rejected |
| --- | --- | --- |
| Output of background processes | A `cat` copies stdout to the file, and exits when the last writer closes the pipe. | Reading `Process.getInputStream()`: the JDK closes it when the child exits. Waiting for descendants: orphans are not listed. |
| Unread input | A `cat` feeds stdin. The worker opens that pipe through `/proc` and counts what is left. | A shell wrapper: it changes the environment and hides a missing program behind status 127. |
| A daemon that holds stdout | Failure after 10 minutes without output. | No limit, as in a shell: the task would hang. A short limit: `>(sort)` is silent for a long time. |
| `pipefail` | Left to the command. | Exporting `SHELLOPTS`: it reaches tools' own scripts, where `grep` and `head` then fail correct pipelines. |
| Headers across files | Each file's first split compares with the source's first object, which the plan pins. One more request per file. | Sample names in `VcfRecord`: it changes the records' bytes. Comparing at submission: the coordinator runs no format code. |
| `""` and `"."` in TSV | The write fails. | Escapes: they change how existing files are read. |
| Subdirectories, `_name` | A refusal that gives the glob for either meaning. | Reading them: it would silently change the result of existing jobs. |
| Index files | The plan marks an index whose data file is matched too, and readers skip it. | Filtering in the glob: side files need their indexes. |
| Archives | `LineReader` and the CSV reader test signatures. | Testing in `openContent`: a job's own format may read zip or tar. |

Comparing with one file does not find two later files that disagree on a contig which the first one lacks.

## Cost

Measured in MB per CPU-second on files of about 20 MB, on a 32-vCPU VM that other work kept busy. Readers: the range of nine
trials of `benchmarks/formats/ReaderThroughput.java`, in three alternating runs. Writers: the best pass of each of three runs.

| Path | 0.1.0 | With the checks |
| --- | ---: | ---: |
| Read FASTQ | 1,480–1,890 | 1,670–1,960 |
| Read text | 1,510–2,710 | 2,090–2,650 |
| Read TSV | 240–390 | 260–390 |
| Read SAM | 830–1,300 | 860–1,030 |
| Read BAM | 340–410 | 330–380 |
| Read VCF | 270–370 | 220–280 |
| Write TSV | 400–410 | 330–400 |
| Write text | 1,180–1,250 | 1,200–1,260 |

The first check for unpaired surrogates searched the encoded bytes for `?`, which is also a common base quality. It wrote
TSV at 360–390 and text at 990–1,100. A loop over the string's characters replaced it.
