-- Shared subplans and views
SELECT (SELECT count(*) FROM (VALUES (1), (2), (3)) a(x)), (SELECT count(*) FROM (VALUES (4), (5)) b(x))
SELECT sum(id) FROM t, (VALUES (1), (2), (3)) a(x) UNION ALL SELECT sum(id) FROM t, (VALUES (4), (5)) b(x)
SELECT id FROM total
-- Literals
SELECT 7 / 2., -7. / 2, 1. * 3 / 8, 100.::INTEGER / 8
SELECT round(25e-1), 0.1 + 2e-1 = 0.3, 1e2 / 8, 1e300 > 1e-300, 1.5E+3::TEXT
SELECT E'a\.b', E'\x41\101\u00e9\U0001F600\303\251\'''\\\t\q', e'\uD83D\uDE00\xg'
SELECT TIMESTAMP '2024-01-01 10:00:00.1234567', '2024-12-31 23:59:59.9999999'::TIMESTAMP, '2024-12-31 23:59:59.9999999'::DATE
SELECT DATE '2024-01-01' + '1 day'::interval, CAST('2024-01-01 10:00+01' AS TIMESTAMP WITH TIME ZONE), '2024-01-01'::timestamp(6)
-- Result types
SELECT extract(hour FROM ts) + extract(minute FROM ts) / 60, ceil(extract(month FROM ts) / 3) FROM t
SELECT date_part('year', ts) + (date_part('month', ts) - 1) / 12 FROM t
SELECT ts - extract(dow FROM ts) * INTERVAL '1 day' FROM t
SELECT sum(sign(n)) / count(*), sum(sign(i)) / count(*), sum(sign(f)) / count(*) FROM t
SELECT sum(i & 7) / 2, bit_or(i) / 2 FROM t
SELECT sum(n) / count(*) FROM generate_series(1, 4) n
SELECT n FROM generate_series(2147483646, 2147483647) n
SELECT n FROM generate_series(2147483647, 2147483648) n
SELECT n * n + 1 FROM generate_series(40000, 40001) n
SELECT sum(n * n) / count(*) FROM generate_series(1, 50000) n WHERE n < 5
SELECT sum(k * id) / count(*) FROM generate_series(1, 50000) k, t WHERE k < 5
SELECT sum(n::BIGINT * n) / count(*) FROM generate_series(1, 50000) n WHERE n < 5
SELECT n * n % 7 FROM generate_series(1, 50000) n WHERE n < 5
SELECT id / nullif(i, 0.0), id / nullif(i, f), id / nullif(i, b) FROM t
SELECT sum(tile) / 2 FROM (SELECT ntile(2) OVER (ORDER BY id) AS tile FROM t) tiles
SELECT coalesce(r, 0), CASE WHEN r > 0 THEN r ELSE 0.1 END, r IN (0.1, 0.2), r IN (0.1), r = 0.1, r IN (0.1, n) FROM t
SELECT r FROM t UNION SELECT 0.1
SELECT x FROM (SELECT r AS x FROM t) a JOIN (VALUES (0.1), (3)) b(x) USING (x)
SELECT sum(r) FROM t WHERE id = 1
SELECT 1234567::REAL::TEXT, 123456::REAL::TEXT
-- Functions
SELECT concat_ws(',', 1 = 1, 1 = 2), concat(true), 'a' || true, array_to_string(ARRAY[ARRAY[1, 2], ARRAY[3, 4]], '-')
SELECT cardinality(ARRAY[ARRAY[1, 2], ARRAY[3, 4]])
SELECT ARRAY['a b', 'null', NULL, '', 'x"\']::TEXT, concat(ARRAY[ARRAY[true], ARRAY[false]])
SELECT 'xa' ILIKE 'xa' ESCAPE 'X', 'a%' ILIKE 'AX%' ESCAPE 'X', 'ab' ILIKE 'AX%' ESCAPE 'X'
SELECT string_to_array(s, NULL), substr(s, '2'), substring(s, '2', 1) FROM t
SELECT count(DISTINCT ARRAY[x]), count(DISTINCT ARRAY[ARRAY[x::REAL]]) FROM (VALUES ('0'::FLOAT8), ('-0'::FLOAT8)) zeros(x)
SELECT i ISNULL, i + 1 NOTNULL, i = 7 ISNULL FROM t
SELECT '-nan'::FLOAT8, sign('NaN'::FLOAT8)
SELECT regexp_replace('a😀b', 'x*', '-', 'g')
-- Names
SELECT date_trunc('month', dayofweek) FROM (SELECT ts AS dayofweek, d AS dow FROM t) v
SELECT v.end, v.group, v.order AS from FROM (SELECT 1 AS end, 2 AS group, 3 AS order) v
WITH rows(range) AS (VALUES (1), (2)) SELECT sum(range) OVER (ORDER BY range RANGE BETWEEN 1 PRECEDING AND CURRENT ROW), count(*) OVER (ROWS UNBOUNDED PRECEDING) > 0 FROM rows
SELECT count(*) rows, max(d) date, min(ts) time FROM t
SELECT id FROM t ORDER BY id OFFSET 1 ROW FETCH NEXT 2 ROWS ONLY
-- Grouping keys
SELECT abs(i), i < 0, i >= 0, CASE WHEN i < 0 THEN abs(i) END FROM t GROUP BY GROUPING SETS ((i), (i < 0))
SELECT extract(year FROM d), extract(year FROM CAST(d AS TIMESTAMP)) FROM t GROUP BY ROLLUP (d, CAST(d AS TIMESTAMP))
SELECT i + 4000000000, sum(i + 4000000000) OVER (), (SELECT i + 4000000000) FROM t GROUP BY CUBE (i, i::BIGINT)
SELECT s || i || 'x', (i + 1) * 2, (i + 1) * 3 FROM t GROUP BY GROUPING SETS ((s, i), (s || i), (i + 1), ((i + 1) * 2))
SELECT NOT (i > 1), count(*) FROM t GROUP BY i > 1 HAVING NOT (i > 1)
SELECT *, count(*) FROM (SELECT i FROM t) a FULL JOIN (SELECT b AS i FROM t) b USING (i) GROUP BY 1
-- Repeated expressions
SELECT DISTINCT i, sum(id) OVER (PARTITION BY i) FROM t ORDER BY sum(t.id) OVER (PARTITION BY i)
SELECT DISTINCT (SELECT max(id) FROM t u WHERE u.i = t.i) FROM t ORDER BY (SELECT max(id) FROM t u WHERE u.i = t.i)
SELECT DISTINCT grouping(i) FROM t GROUP BY ROLLUP (i) ORDER BY grouping(i)
SELECT CASE WHEN id IN (SELECT id FROM cohort) THEN 'case' ELSE 'control' END, sum(i) FROM t GROUP BY CASE WHEN id IN (SELECT id FROM cohort) THEN 'case' ELSE 'control' END
SELECT id IN (SELECT id FROM cohort), count(*) FILTER (WHERE id IN (SELECT id FROM cohort)) FROM t GROUP BY id IN (SELECT id FROM cohort) HAVING id IN (SELECT id FROM cohort)
SELECT (SELECT min(id) FROM t u WHERE u.i = t.i) + 1, grouping(p), count(*) FROM t GROUP BY GROUPING SETS (((SELECT min(id) FROM t u WHERE u.i = t.i), p), ((SELECT min(id) FROM t u WHERE u.i = t.i)))
-- Guards
SELECT t.id, v.id FROM t LEFT JOIN t v ON v.id = t.i OR v.id > CASE WHEN t.i = 0 THEN 1 ELSE (SELECT max(u.id / t.i) FROM t u) END
SELECT t.id, v.id FROM t v LEFT JOIN t ON CASE WHEN v.id = t.i THEN true WHEN t.i <> 0 THEN EXISTS (SELECT 1 FROM t u WHERE u.id / t.i > 1) END
SELECT CASE WHEN i <> 0 THEN (SELECT sum(u.id / t.i) FROM t u WHERE u.i = t.i) END FROM t
SELECT CASE WHEN i = 0 THEN 0 WHEN p THEN (SELECT max(u.id / u.i) FROM t u WHERE u.id = t.id) ELSE (SELECT 7 / t.i) END FROM t
SELECT CASE WHEN i = 0 THEN false ELSE EXISTS (SELECT 1 FROM t u WHERE u.id / t.i > 0) END FROM t
SELECT CASE WHEN i <> 0 THEN 0 IN (SELECT u.id / t.i FROM t u) END FROM t
SELECT id FROM t WHERE i = 0 OR (SELECT sum(u.id / t.i) FROM t u) > 1
SELECT p OR i = 0 OR EXISTS (SELECT 1 FROM t u WHERE u.id / t.i > 0) FROM t
SELECT coalesce(nullif(i, 7), (SELECT max(u.id / t.i) FROM t u)) FROM t
SELECT CASE WHEN EXISTS (SELECT 1 FROM t u WHERE u.id = abs(t.i)) THEN (SELECT max(u.id / t.i) FROM t u) END FROM t
SELECT CASE WHEN count(*) > 1 THEN (SELECT max(u.id / t.i) FROM t u) END, CASE WHEN i = 7 THEN sum((SELECT max(9 / u.id) FROM t u WHERE u.id = t.id)) END FROM t GROUP BY i
SELECT (SELECT max(u.id / u.i) FROM t u WHERE u.id = t.id) FROM t WHERE i <> 0
SELECT (SELECT max(u.id / u.i) FROM t u WHERE u.id = t.id) FROM t WHERE id IN (SELECT id FROM cohort)
SELECT i FROM (SELECT i FROM t EXCEPT SELECT 0) covered WHERE 10 / i > 0
-- Sizes
SELECT repeat('ACGT', 5000 * id) ~ '^(A|C|G|T)+$', length(regexp_replace(repeat('ACGT', 5000), '(A|C|G|T)+', 'x', 'g')) FROM t
SELECT greatest(i + 1, i + 2, i + 3, i + 4, i + 5, i + 6, i + 7, i + 8, i + 9, i + 10, i + 11, i + 12, i + 13, i + 14, i + 15, i + 16, i + 17, i + 18, i + 19, i + 20, i + 21, i + 22, i + 23, i + 24, i + 25, i + 26, i + 27, i + 28, i + 29, i + 30, i + 31, i + 32, i + 33, i + 34, i + 35, i + 36, i + 37, i + 38, i + 39, i + 40, i + 41, i + 42, i + 43, i + 44, i + 45, i + 46, i + 47, n), least(d, NULL, ts), greatest(s, NULL, 'b') FROM t
WITH s0 AS (SELECT id AS x FROM t), s1 AS (SELECT CASE WHEN x > 0 THEN x - 1 WHEN x < 0 THEN x + 1 ELSE x END AS x FROM s0), s2 AS (SELECT CASE WHEN x > 1 THEN x - 1 WHEN x < 0 THEN x + 1 ELSE x END AS x FROM s1), s3 AS (SELECT CASE WHEN x > 2 THEN x - 1 WHEN x < 0 THEN x + 1 ELSE x END AS x FROM s2), s4 AS (SELECT CASE WHEN x > 3 THEN x - 1 WHEN x < 0 THEN x + 1 ELSE x END AS x FROM s3), s5 AS (SELECT CASE WHEN x > 4 THEN x - 1 WHEN x < 0 THEN x + 1 ELSE x END AS x FROM s4), s6 AS (SELECT CASE WHEN x > 5 THEN x - 1 WHEN x < 0 THEN x + 1 ELSE x END AS x FROM s5) SELECT count(*) FROM s6 WHERE x > 1
-- WHERE without FROM
SELECT 'no calls', 1 IS DISTINCT FROM 2, (SELECT 1 AS from WHERE false) WHERE NOT EXISTS (SELECT 1 FROM t WHERE id < 0)
SELECT count(*) FILTER (WHERE true) WHERE false UNION ALL SELECT (SELECT id WHERE p) FROM t WHERE id < 3
-- A quotient of exact numbers rounds its ties away from zero.
SELECT round(avg(x)), avg(x)::INTEGER, round(-avg(x)), round(avg(x) * 5), round(avg(x::FLOAT8)), avg(x::FLOAT8)::INTEGER FROM (VALUES (2), (3)) v(x)
SELECT round(share), share::BIGINT, round(5 / 2.0) FROM (SELECT coalesce(100.0 * x / 8, 0) AS share FROM (VALUES (1), (5)) v(x)) shares
SELECT round(avg(x) OVER ()), round((SELECT avg(y) FROM (VALUES (0), (1)) w(y))) FROM (VALUES (2), (3)) v(x)
-- Conditions guard lateral and nested subqueries.
SELECT y FROM (VALUES (0), (1)) v(x) JOIN LATERAL (SELECT max(i / x) AS y FROM generate_series(1, 2) i) s ON true WHERE x > 0
SELECT y FROM (VALUES (0), (1)) v(x) JOIN LATERAL (SELECT max(i / x) AS y FROM generate_series(1, 2) i) s ON x > 0
SELECT y, z FROM (VALUES (0), (1)) v(x) LEFT JOIN LATERAL (SELECT i / x AS y FROM generate_series(1, 2) i ORDER BY 1 LIMIT 1) s ON true, LATERAL (SELECT sum(i / y) AS z FROM generate_series(1, 2) i) u WHERE x > 0
SELECT y FROM (SELECT x FROM (VALUES (0), (1), (2)) v(x) ORDER BY x LIMIT 2) v, LATERAL (SELECT max(i / x) AS y FROM generate_series(1, 2) i) s WHERE x > 0
SELECT y FROM (VALUES (0, 5), (1, 6)) v(x, k), (VALUES (6), (7)) w(m), LATERAL (SELECT max(i / x) AS y FROM generate_series(1, 2) i WHERE i < m) s WHERE k = m
SELECT m, y FROM (VALUES (0), (1)) v(x) JOIN LATERAL (SELECT i AS y FROM generate_series(0, 2) i WHERE i >= x ORDER BY i LIMIT 1) s ON true RIGHT JOIN (VALUES (0), (1), (2)) w(m) ON m = x WHERE x IS DISTINCT FROM 0
SELECT (SELECT CASE WHEN v.x > 0 THEN (SELECT max(i / v.x) FROM generate_series(1, 2) i) END) FROM (VALUES (0), (1)) v(x)
SELECT (SELECT (SELECT max(i / v.x) FROM generate_series(1, 2) i) FROM generate_series(1, 1) j WHERE j = v.x) FROM (VALUES (0), (1)) v(x)
SELECT (SELECT count(*) FROM generate_series(1, 2) j WHERE v.x = 0 OR EXISTS (SELECT 1 FROM generate_series(1, 2) i WHERE i / v.x = j)) FROM (VALUES (0), (2)) v(x)
SELECT sum((SELECT max(g / a) FROM generate_series(1, 6) g)) FILTER (WHERE a <> 0) FROM (VALUES (0), (2)) v(a)
SELECT sum((SELECT max(g / a) FROM generate_series(1, 6) g)) FILTER (WHERE a <> 0) OVER () FROM (VALUES (0), (2)) v(a)
SELECT a <> 0 AND q AND (SELECT max(g / a) FROM generate_series(1, 6) g) > 4 FROM (VALUES (0, true), (2, NULL), (1, NULL), (1, true)) v(a, q)
SELECT CASE WHEN a <> 0 AND EXISTS (SELECT 1 FROM generate_series(1, 6) g WHERE g / a > 2) THEN 1 END FROM (VALUES (0), (2)) v(a)
SELECT k FROM (VALUES (0), (2)) v(a) LEFT JOIN (VALUES (0), (2)) w(k) ON k = a AND CASE WHEN a > 0 THEN (SELECT max(g / a) FROM generate_series(1, 6) g) END > 0
-- ON precedes WHERE, also where that guards a lateral subquery.
SELECT y FROM (VALUES (0), (1)) v(x) JOIN LATERAL (SELECT max(i) AS y FROM generate_series(1, 2) i WHERE i <= x) s ON x <> 0 WHERE 10 / x > 1
SELECT y FROM (VALUES ('a'), ('5')) v(x) JOIN UNNEST(ARRAY[x, 'b']) s(y) ON x <> 'a' WHERE x::INTEGER > 1
SELECT y FROM (VALUES ('a'), ('0'), ('1')) v(x) JOIN LATERAL (SELECT max(i / x::INTEGER) AS y FROM generate_series(1, 2) i) s ON x <> 'a' WHERE x::INTEGER > 0
SELECT y FROM (VALUES (0), (1)) v(x) CROSS JOIN LATERAL (SELECT max(i / (x + 1)) AS y FROM generate_series(1, 2) i) s JOIN (VALUES (1)) w(k) ON k > 0 AND x <> 0 WHERE 10 / x > 1
SELECT y FROM (VALUES ('0'), ('1')) v(x) CROSS JOIN LATERAL (SELECT max(i / x::INTEGER) AS y FROM generate_series(1, 2) i) s JOIN (VALUES (2)) w(k) ON k = y WHERE x::INTEGER > 0
-- The extreme of exact numbers is exact.
SELECT round(greatest(avg(x), 0)), round(least(9, avg(x), 10)), least(avg(x), 9)::INTEGER, round(greatest(avg(x::FLOAT8), 0)), round(least(avg(x), 9, max(x::FLOAT8) * 1.5, avg(x::FLOAT8))) FROM (VALUES (2), (3)) v(x)
