# read_csv, read_vcf and read_bed convert text silently

Independent testers (models) of SQL and of the clients found these.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After the sample, `00501` became 501, and a quoted timestamp a date | Inference, the reader and `CAST` had three parsers | Every field is read as text, and `TextValues` both infers and converts |
| One `NaN` or `1e5` made a column sort as text | The pattern of numbers was narrow | All usual spellings are numbers. `25e3`, and `1.200` between semicolons, are numbers if other values of the column show it. |
| One `NA` did too | Text was the fallback | Reading that column is refused, with the advice to add `nullstr` |
| Eight parts with only a header, or a column without sampled values, made numbers text | The sample counted files by length | It counts files with rows. A late number in a column without sampled values is an error. |
| A ninth file's `CD4-` was read as `CD4+` | Only 8 headers were compared, and `RowParser` had its own lookup | The planner compares all headers. `ColumnNames` is the only lookup, and ignores only the case of an explicit name. |
| VCF files of different samples and references were combined | Allowing different samples disabled all comparisons | The planner compares the contigs of all first headers. |
| A VCF field with two definitions, and BED's `score`, compared as text | Text was the fallback | The type that holds all values; otherwise reading the field fails. `score` is inferred. |
| `''` in an only column was read back as null | `COPY` writes a lone null as `""` | `COPY` fails for that value |

- **Options:** A blank line for a lone null, as in PostgreSQL, would lose rows in readers that skip blank lines, as ours does; if ours did not, a sample list with a trailing blank line would get a null. So the round trip of `''` stays open. Converting in the plan instead of in the source lost the file's name in errors.
- **Cost:** Four sums and maxima over 10 million rows took 3.9 to 4.8 s of CPU instead of 3.0 to 3.3 s (measured: three alternating runs, the fourth query of each process, on a busy machine). Planning reads the header of each file.
- **Tests:** `TextTablesTest`, `ColumnNamesTest`
