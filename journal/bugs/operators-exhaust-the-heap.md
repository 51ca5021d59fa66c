# Operators exhausted the heap or the record limit on valid input

Found by an independent tester (a model) of the operators. Each job failed without any fault. The tests are in `HeapLimitsTest`.

| Operator | Cause | Fix |
| --- | --- | --- |
| A broadcast table of 47 MB, on 512 MB of heap | A row was estimated at twice its encoding. Rows of short strings take twelve times. | `HeapSizes` counts the decoded objects. |
| `distinct` over alternating short and 160 kB lines | Every 64th record was sampled, which always was a short one. | The table also counts the heap of each value that it retains, and flushes at 64 MiB. A second tester showed that large values merged into existing keys must count too. |
| A key with 128 records of 8 MiB | The merge held one record of each run. | It merges in passes, with as many runs as the budget holds of the largest record, and at least four. |
| Three aggregations of records of 24 MiB | Their accumulators are one entry, which exceeded 64 MiB. | A record above 1 MiB bypasses a shared table, after a flush that keeps the order. |

Flushes decide the last bits of floating-point sums, so the two combiner rules apply only to plans of version 4.

**Cost:** one estimate per combined record and per row of a table. More tables are mapped.
[A later fix](buffers-counted-rows.md) limits the sum of the tables.
