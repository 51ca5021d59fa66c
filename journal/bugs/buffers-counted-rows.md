# Tables, combiners and buffers had no limit in bytes

Found by independent testers (models) of the operators, of SQL and of the limits. Each job or command failed without a fault.

| What failed | Cause | Fix |
| --- | --- | --- |
| Twelve broadcast tables of 43 MB, on 512 MB of heap | Each table had a limit, and their sum had none. | `TableBudget` gives all tables of a worker a third of the heap. A further one is mapped. |
| `topByKey` beside `countByKey`: "a record of at least 67293759 encoded bytes" | A shared combiner wrote all retained values of a key as one entry. | Above an estimated 16 MiB, each value is an entry of its own. |
| `ORDER BY ... LIMIT 10000` over reads of 30 kb | The reduce side of `topByKey` held twice the count. | `SpillingTop` writes sorted runs above 32 MiB, and merges them in pairs. |
| A window over rows of 640 kB | It decoded 1,024 rows. | It decodes at most 4 MiB. |
| The SQL client, for 10,000 rows of 36 kB | It formatted 10,000 rows at once. | A batch ends at 8 million characters, with each row counted as the longest, because a table pads it. |
| A shuffled `overlapJoin` broadcast 639 bytes per right record | Each key's root node held a whole row, to supply the key. | It holds the key: 87 bytes for a `long` key (measured). |

**Determinism.** A mapped table gives the same records as one on the heap, so that choice may depend on memory. The thresholds of the combiner and of `SpillingTop` are constants.
The split entries change a partition's bytes, so only plans of version 6 have them. Unfinished jobs of earlier releases that use `overlapJoin` already start again.

**Eviction.** Tables stay cached after their stage, so a plain sum would have sent the tables of later stages to disk, where lookups are ten times slower. A new table therefore evicts unused ones.
One that has been evicted evicts no other when it is built again, because two stages would otherwise rebuild their tables for every task.

**Options that lost.**
- `HeapSizes` counts one byte for a character that takes two. Correcting it would move the combiners' flushes, and so the last bits of sums. Tables count twice the estimate, which covers it.
- SQL could sort instead of using `topByKey` for rows with text. That would slow most queries with `LIMIT`, and leave `topByKey` itself unbounded.
- Declared keys would let `overlapJoin` partition its tree, but each task would then request the whole tree of a chromosome.

**Wrong guess:** that the key alone gives under 100 bytes. It gave 119, because both the key and its node had 32 bytes of padding.

**Cost,** not timed: one size estimate per flushed key of a shared combiner, per value that reaches the reduce side of `topByKey`, and per buffered row of a window.

**Still without a sum:** a stage's join filters, of at most 21 MiB each. A combiner with long keys defers 64 values of any size.

**Tests:** `HeapLimitsTest`, `TableBudgetTest`, `OverlapJoinTest.broadcastsNoRightRecordOfAShuffledJoin`, `WindowsTest`, `RowPrinterTest`.
