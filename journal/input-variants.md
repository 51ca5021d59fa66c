# Readers on files as people and spreadsheets save them

**Question.** Does a reader return a wrong record for a file with other line endings, encodings, separators, blank rows or notations?

**Method.** Small samples were rewritten with one change each, and read by the unchanged engine in `LocalRunner`. BAM and compressed files were not varied.

| Reader | Variants | With the expected records |
| --- | ---: | ---: |
| Text | 12 | 8 |
| CSV | 73 | 38 |
| TSV with a header | 71 | 32 |
| TSV | 61 | 25 |
| FASTQ | 11 | 8 |
| FASTA | 11 | 9 |
| BED, as text and as a table | 61 | 33 |
| SAM | 11 | 8 |
| VCF | 22 | 18 |

**Result.** No wrong record, so no reader changed. Each other variant is in one of these groups:

| Group | Examples |
| --- | --- |
| Rejected, with the line and value or the header | Another separator, title rows, local dates, `12,345`, `n/a`, only CR line endings outside CSV |
| The changed content is returned as written | Trailing spaces in a text line, a FASTQ title or a SAM tag; a row `Total` whose values have the columns' types |
| No records | An empty file, except VCF, which is rejected; a header without rows |

The messages were read for CSV, TSV without a header, FASTQ, SAM and VCF. A CSV file with a space after each separator is rejected at an empty numeric field, which is then one space. The message shows that value.
