# Four ordinary queries took quadratic or exponential time

Found by an independent tester (a model) of SQL. None ended within 75 s. The times are single runs on an overloaded machine, beside those of the tester's equivalent query, which ran first.

| Query | Cause | Fix | Time; equivalent |
| --- | --- | --- | --- |
| `a.id < b.id` before an overlap, 300,000 intervals | The join took the first inequality of each direction. | `OverlapSelector` prefers bounds that derive from one column or are named as the ends of a range, and avoids a column that is compared with its namesake. | 7.1 s; 12.8 s |
| `(a, b) NOT IN (SELECT ...)`, 300,000 rows each | The test for an unknown result compared all pairs. | Only a pair with a null can be unknown. One join reads the subquery's distinct rows with a null, and another the distinct outer ones. | 4.1 s; 4.6 s |
| `median(x) OVER (PARTITION BY ...)`, 20,001 rows each | Each row copied and sorted the frame. | `RankedValues` keeps the frame in two trees, divided at the rank. It serves running and sliding frames too. | 5.1 s; 12.8 s |
| Twelve `LATERAL` aggregates | Each domain repeated all earlier lateral joins. | A domain skips the joins that cannot remove a row, and earlier lateral ones if further values do no harm. | 5.2 s; 8.2 s |

**Wrong guess:** that skipping the joins suffices. A lateral `LIMIT 1` becomes a window, so its join was shared, and the planner visited it once per use. A subquery's left side is now shared only if the domain needs it.

A sorted view of the frame would have kept the percentile an expression of a fold. But a second window shuffles that column, and each row would then carry the whole frame.

**Cost.** A row-valued `NOT IN` reads its subquery three times instead of twice, and its outer rows twice instead of once.

**Still slow.**
- The overlap is chosen from names, not from the data. If neither the names nor the expressions tell, the first pair wins as before.
- A `NOT IN` takes the number of distinct rows with a null times the rows of the other side. Joins by each pattern of nulls would be linear, but need up to 3^n joins for n columns, also without any null.
- Lateral joins that each use the one before still multiply the plan.

**Tests:** `QueryGrowthTest`.
