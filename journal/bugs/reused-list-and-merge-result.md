# A reduction retained a reused list or merge result

Found by independent testers (models) of the operators and of the documented caveats. Every row of a completed reduction was wrong.

- **Cause:** The copier returned a list itself if its class overrides `toString`, as Guava's do, to preserve that text. The result of a merge function was retained without any copy.
- **Fix:** Every list is copied, and so is a merge's result unless it is one of the arguments. Preserving `toString` in the copy would cost one formatting per record, and a shuffle loses it anyway.
- **Cost:** One copy per merge for types with arrays or lists; a tester measured three times the duration for one reduction of large lists. `mapPartitions` receives such a list as an `ArrayList`.
- **Tests:** `EmittedRecordsTest.copiesAReusedListThatOverridesToString` and `copiesAReusedResultOfAMergeFunction`.
