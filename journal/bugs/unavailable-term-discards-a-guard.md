# A CASE does not guard its subquery beside the other side of an outer join

- Found by: an independent tester (a model) of the clients, with random queries against PostgreSQL.
- Symptom: `LEFT JOIN y ON y.b = x.a OR y.b > CASE WHEN x.a = 0 THEN 1 ELSE (SELECT ... / x.a) END` failed with a division by zero.
- Cause: The subquery is computed on one side of the join. Its guard also had the first term of `OR`, which uses the other side, so the whole guard was discarded.
- Fix: Only the terms with unavailable columns are omitted, and the later ones that may fail without them.
- Limit: A term that uses both sides still guards nothing.
- Cost: None at run time for other queries.
- Test: The first two queries under "Guards" in `postgresql-queries.sql`.
