# Lateral and nested subqueries ignored their guards, and chains multiplied the plan

Known issues, first found by an independent tester (a model) of SQL.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `LATERAL` subquery divided by zero for a row that `WHERE` or `ON` removes | Its domain was fixed before those were bound | `LateralGuards` binds their terms against the left side first, unless a later join can replace that side's values |
| It also did for a condition of a query that reads its view | The condition reached only the left side | `FilterPushdown` also applies it to that side's copy in the domain |
| So did a subquery inside another, with a value of the outermost query | That value was not part of the inner domain | The inner block copies it into a column of its own |
| So did a subquery behind `FILTER`, or behind `AND` outside `WHERE` (a tester of the clients) | Only `CASE`, `coalesce` and `OR` were guards | Both are too |
| Each join of a chain tripled the plan | The domain repeats the left side | A left side with over 12 repeated nodes is shared |

Sharing alone left 2^n, because each rewrite entered a shared plan once per use. The optimizer now rewrites each shared plan once, before its uses, and `--explain` prints it once. A chain of 30 joins runs in the test.

**Rejected.** Adding the conditions only to the finished domains: a shared left side would have to change in all its copies, and a missed one would evaluate a `LIMIT` twice.

**Cost.** A term of `WHERE` before a lateral join is evaluated twice. A later condition does not reach into a shared left side.

**Open.** An enclosing query's condition is no guard if it accepts null, and a chain inside a correlated subquery still doubles with each join.
A row-valued `NOT IN` with many distinct rows that have a null stays quadratic, as in PostgreSQL. Joining by each pattern of nulls that occurs would be linear, but reads both sides twice more for every such query, also without nulls. It was not built.

**Tests:** `PostgresqlTest`, `DialectTest`, `QueryGrowthTest`
