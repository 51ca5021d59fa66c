# `read_csv` took a file's dialect from its first row, and refused wide files

Found by an independent tester (a model) of the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Without a header, `7,DP=3;AF=0.5;DB` was split at the semicolons | The most frequent character of the first line won | A separator must occur equally often in all sampled rows. If two do, and neither is a tab, `delim` is required. |
| Each `""` became null if the first row needed all its quotes | That looked like a writer that quotes everything | All sampled fields must be quoted, and one needlessly |
| One column of 400 without a header could not be read | The record had a component per column | It has the selected ones and the last, by their numbers |
| A header of 20,000 names failed | FastCSV's default limit | The reader's own limit |
| `id,n,,` was refused | The empty name was repeated | Several unnamed columns without a sampled value are omitted |

**Cost:** A file without a header in which two separators fit needs `delim`, even if 0.5.0 guessed right.

**Tests:** `TextTablesTest`
