# The fixes of SQL's text conversions were incomplete

An independent tester (a model) of [those fixes](sql-converts-text-silently.md) found these by comparing 0.5.0, the fixed build and PostgreSQL 15. The quotes of `COPY` are a find of a tester of the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `+15555550100` lost its plus sign, which 0.5.0 had kept | Every signed integer had become a number | With 8 to 15 digits, it is a number only beside other numbers |
| Numbers sorted as text after a sample of only `NA` | A marker made the column text, and only a column of nulls rejected a late number | A column of markers rejects it too |
| They also did beside a quoted `"NA"`, or with decimal commas between semicolons | Text was the fallback | Reading the column is refused. The advice now applies to quoted, padded and second markers. |
| A conversion error had no line | The conversion ran after the format | `ConvertingFormat` runs it inside `CsvFormat`, which adds the position |
| With different samples, a later header of a concatenated VCF file could have another reference | `allowDifferentHeaders()` disabled all comparisons | `read_vcf` always uses `allowDifferentSamples()` |
| `readTsv` returned the quotes of `COPY ... (FORMAT tsv)` as data | Quotes were literal in every committed file without a header, and `""` in all | A leading quote is refused in a committed `.tsv` part that the manifest does not describe |
| `x = 0 OR (SELECT ... / x) > 1` divided by zero | Only `CASE`, `coalesce` and `if` guarded a subquery | The first 8 terms of `OR` do too |

- **Options:** A flag in the manifest could identify `COPY`'s parts exactly, but `writeText` would need a new option to set it. The manifest already describes each `writeTsv` output with a leading quote, so the absence of a description suffices. `readTsv` still reads `COPY`'s `.` as null, as in any file.
  `''` in an only column stays an error of `COPY`. Null would have to be a blank line, which only a manifest could tell from padding, so a copy of the part alone would silently lose rows.
- **Cost:** A job that reads leading quotes from `.tsv` parts of `writeText`, or of `writeTsv` before 0.4.0, needs `withLiteralQuotes()`. With different VCF samples, one task reads all headers, as it already did for equal ones. Neither was timed.
- **Tests:** `TextTablesTest`, `PostgresqlTest`
