# Join filters and a combiner's deferred values had no budget

What the [limits in bytes](buffers-counted-rows.md) had left as a known issue. Either could exhaust the heap.

| Cause | Fix |
| --- | --- |
| A combiner with `long` keys deferred 64 values of any size | It combines them at 1 MiB. The batch still ends at the 64th value, so every decision, and each partition's bytes, stay the same. |
| Join filters of up to 21 MiB, and Parquet's key filters of up to 40 MiB, stayed cached without a sum | They count in `TableBudget`. Unused ones are evicted, and lookup tables go to disk for them. |

A filter decides the bytes of partitions, so it cannot be omitted for lack of memory. Mapping it would need a checksum for each probe. The filters that running tasks use can therefore still exceed the budget, by one join filter per slot and the key filters of its scan.

**Cost.** One size estimate per deferred value of variable size, which the table then estimates again. Not timed.

**Tests:** `HeapLimitsTest.defersFewLargeValuesOfLongKeys`, `countsAJoinFilterInTheBudgetOfTheTables`; `TableBudgetTest`
