# Values change between Python and the engine without an error

Found by an independent tester (a model) of the clients, in 0.5.0. The tests are in `python/tests`, except the last.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 128 of 1,000 digests in a numpy array were truncated. | pyarrow ends numpy's strings at a NUL. | They become lists first. | `test_results.py` |
| Nanoseconds, and the time of a datetime after a date, were dropped. | pyarrow infers a list's type, and truncates to it. | Python values for a temporal type are checked, also in parameters. | The same, and `test_frames.py` |
| `[numpy.float16(0.75), 0]` became two zeros, and masked arrays in a list lost their masks. A second tester found these in 0.6.0 before its release. | pyarrow casts mixed numpy values to a type that it infers. | A column with mixed numpy values is converted to Python values first. The check makes a list of a million integers take 43 ms instead of 27. | `test_results.py` |
| Invalid UTF-8 became U+FFFD. | Nothing validated the result. | Full validation | `test_results.py` |
| Integers for a decimal, 0.5 for `float32`, reordered struct fields and nested categories were refused. | One cast of the whole type had to be safe. | Conversion is recursive, and compares the values where a cast can round. | The same |
| `5 / Decimal("2")` was 2. | The parameter's digits chose its type. | It is sent as `2.0`, so its scale is 1. | `test_frames.py` |
| A batch read what another had written, to a file of equal size and date, or to an unlinked one. | Neither changed the directory's listing. | The change time counts, except for side files, whose links change it. Unlinked open files are compared. | `test_batch_functions.py` |
| Prints through C never reached the log. A constructor that ignored SIGCHLD failed the job. | A batch ends with `os._exit`, and its parent waits for it. | Unbuffered streams; the handler applies only in the batch. | The same |
| The REST API replaced Latin-1 bytes and unpaired surrogates. | Lenient decoding and encoding | Both get 400. | `test_jobs.py` |
| `sql --format csv` printed a lone null as `""`. | Readers skip blank lines, so `COPY` quotes it. | The printed result has a blank line, as in PostgreSQL. `COPY` is unchanged, since `read_csv` would lose the row. | `ResultFormatTest` |

Passing the schema's type to `pyarrow.array` was rejected: it truncates 1.5 to an integer, and ignores unknown struct fields.

Cost: validating 16 MB of text takes 1 to 2.5 ms. A Python list of 100,000 dates takes 30 to 44 ms instead of 2; Arrow and numpy columns are not affected. (CPU time, measured in three alternating runs under load.)
