# internal_steps_look_like_the_jobs

Found by independent testers (models) of the data path and of the core. Fixed. None of these needs a fault.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With `allowBadRecords`, one bad pair of a shuffled `overlapJoin` dropped up to 255 valid ones. | The function ran in an ordinary `flatMap` over a left row and a whole leaf. | The step rejects nothing. Its failure names `overlapJoin` and the left record, as with a broadcast. | `OverlapJoinTest.failsForABadPairInsteadOfSkippingItsNeighbors` |
| A correct `withUnchangedKeys()` after that join failed the job. | `KeyReuse` took the join by leaf index for one by the job's `Long` key. | `Node.hasInternalKeys` ends its search. | `OverlapJoinTest.shufflesItsResultsAgainDespiteUnchangedKeys` |
| A counter in a key function counted each record once per estimate, broadcast join, `overlapJoin` or branch, or failed the job. | Each of them calls the function apart from the dataset's shuffle. | `KeyCalls` lets one planned node count. For branches that is a node of `SharedKeys` outside them. | `KeyCallsTest` |
| It still counted once more for each `orderValuesBy` or `withUnchangedKeys`. An independent tester (a model) of the fix found this. | Each adds a shuffle with the same function. | That shuffle is one of the `KeyCalls` of the first. | `KeyCallsTest` |
| An unfinished job of 0.5.0 kept such counts across the upgrade. | Its completed stages were kept. | It starts again. One that shares a key function among branches still counts once per branch, because its plan is fixed and lacks the node of `SharedKeys`. | `JobUpgraderTest` |
| It counted a record above 1 MiB twice in a shared combiner. | The key was computed again after a flush. | That call counts nothing. | `KeyCallsTest.countsALargeRecordOnceInASharedCombiner` |
| `distinct()` returned `alpha` for `Alpha`, and changed the tag types of BAM records. | It decoded its results from the keys, which hold the results of `@ComparedByAccessor` accessors. | For such a type it keeps the first record of each key. | `AggregationTest.distinctKeepsTheFieldsThatAnAccessorHides` |
| A parallel sum over `Lookup.getAll` depended on the worker's memory. | A mapped table's list lacked `RandomAccess`, so streams split it differently. | It has that interface. | `MappedTableTest.splitsItsValuesLikeAListOnTheHeap` |
| Quantiles below 1.7e-310 were 0. | A cell dropped 45 mantissa bits, also of a subnormal value. | It keeps 8 significant bits. | `ApproximateAggregatesTest.keepsThePrecisionOfSubnormalValues` |

- **Options for branches:** Counting in the first branch fails if that one is cached, excluded or does not read the dataset. Refusing the counter would break jobs with one reader.
- **Costs, not measured:** `distinct()` shuffles key and record for such a type. A job with counters stores a shared keyed dataset once more if something else reads it too,
  and each repeated call sets a thread-local twice. So does `overlapJoin` once per right record, in every job.
- **Earlier plans** keep their stages, so an unfinished job of 0.5.0 keeps its fused join and its counts per branch.
  It also kept the old `distinct()` after its restart, until the tester of the fix upgraded one. No stage depends on that choice, so all plans get the new one (`RestartedDistinctTest`).
