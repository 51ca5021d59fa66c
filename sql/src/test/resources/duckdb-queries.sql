-- Each line is a query on SmallTables for which PostgreSQL and DuckDB agree.
SELECT * FROM t1
SELECT count(*), count(a), sum(a), min(s), max(day), avg(b) FROM t0
SELECT count(*) FROM t1, t2, t3
SELECT 1, 'a', NULL, true, 1.50, 1e3, -2147483648, 9223372036854775807, 12345678901234567890123
SELECT a + b::INT * 2, -a::BIGINT, c / 2, -7 / 2, -7 % 3, a % 2 FROM t1 WHERE c = 1 AND b::VARCHAR <> '4000000000'
SELECT 4 & c + 1, 1 + c & 4, c & 1 = 0, c & 3 IN (1, 2), c & 3 BETWEEN 1 AND 2 FROM t1
SELECT d * d, d::DECIMAL(20, 2) * d * d, d + 0.001, d - b, d % 2, d / 4, round(d, 1), round(d), floor(d), ceil(d), trunc(d), abs(d), sign(d) FROM t1
SELECT sum(b), sum(d * d), avg(d), avg(a), sum(f), stddev(a), var_pop(f), corr(a, c), covar_samp(a, f), median(c) FROM t1
SELECT d::INT, f::DECIMAL(5, 1), d::DECIMAL(30, 1), d::DOUBLE, a::DECIMAL(4, 2), d::VARCHAR, day::VARCHAR, (a > 0)::INT, a::BOOLEAN, f::REAL FROM t1
SELECT length(s), upper(s), s || 'x' || a, substring(s FROM 2 FOR 1), substr(s, 0, 2), left(s, -1), right(s, 1), position('b' IN s), reverse(s), lpad(s, 4, 'xy'), rpad(s, 1, ' ') FROM t1
SELECT concat(s, a, NULL), concat_ws('-', s, a), trim(BOTH 'a' FROM s), ltrim(s, 'B'), replace(s, 'a', 'bb'), split_part(s, '_', 2), translate(s, 'ab', 'x'), md5(s), repeat(s, a), ascii(s) FROM t1
SELECT s LIKE 'a%', s LIKE '__', s NOT LIKE '%b%', s ILIKE 'b%C', s LIKE '%!_%' ESCAPE '!', s LIKE '_%_%', s LIKE s, regexp_replace(s, '(a)|b', '<\1>', 'g') FROM t1
SELECT s, s < 'ａ', greatest(a, b, c), least(s, 'aa'), nullif(a, 1), coalesce(a, b, -1), CASE a WHEN 1 THEN 'one' WHEN 2 THEN s END FROM t1 ORDER BY s DESC, id
SELECT day + 1, day - DATE '2024-01-01', day + INTERVAL '1' MONTH, day - INTERVAL '1 year 2 days', extract(year FROM day), extract(dow FROM day), date_part('week', day), date_trunc('quarter', day)::DATE FROM t1
SELECT TIMESTAMP '2024-02-29 23:59:59.5' + a * INTERVAL '1' HOUR, extract(epoch FROM TIMESTAMP '1969-12-31 23:59:59.25'), make_date(2024, c + 1, 28) FROM t1 WHERE day < TIMESTAMP '2024-02-29 00:00:01' AND day >= '2024-01-31'
SELECT a IN (1, 2), a NOT IN (1, NULL), b IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9), s IN ('a', s), d IN (1.5, 0), a BETWEEN 0 AND b, a IS DISTINCT FROM b, (a > 0) IS NOT TRUE, (id, c) IN ((1, 1), (2, 0)), a & 1 FROM t1
SELECT id FROM t1 WHERE a > 0 AND a <= 3 AND s = 'a' AND d >= 0 AND b IN (1, 7)
SELECT a, c, t1.*, t2.* FROM t1 JOIN t2 USING (a, c)
SELECT a, t1.a, t2.a, t2.id FROM t1 FULL JOIN t2 USING (a)
SELECT * FROM (SELECT b, a FROM t1) x NATURAL RIGHT JOIN (SELECT b, c FROM t2) y
SELECT t1.id, t2.id, t3.id FROM t3, t1 RIGHT JOIN t2 ON t1.id = t2.id + 30
SELECT x.id, y.id FROM t1 x FULL JOIN t2 y ON x.s = y.s AND x.b = y.a AND x.c < y.c
SELECT x.id, y.id FROM t3 x FULL JOIN t0 y ON true
SELECT x.id, y.one FROM t1 x LEFT JOIN (SELECT id, 1 AS one FROM t3) y ON x.id = y.id AND x.a IN (SELECT a FROM t2)
SELECT x.id, y.id FROM t1 x JOIN t2 y ON x.s = y.s AND x.a < y.b AND y.c < x.b
SELECT x.id, y.id FROM t1 x LEFT JOIN t2 y ON x.c BETWEEN y.a AND y.b
SELECT x.id, y.id FROM t1 x FULL JOIN t2 y ON x.a = y.a AND x.c <= y.b AND x.b > y.c
SELECT id FROM t1 x WHERE NOT EXISTS (SELECT 1 FROM t2 y WHERE x.day = y.day AND x.a < y.b AND y.a < x.b)
SELECT x.id, y.id FROM t1 x JOIN t2 y ON -x.f = y.f OR x.d IS NOT DISTINCT FROM y.d
SELECT x.id, y.id FROM t1 x JOIN t2 y ON -x.f = y.f AND x.a IS NOT DISTINCT FROM y.a
SELECT id, (SELECT count(*) FROM t2 WHERE t2.a = t1.a), (SELECT count(*) + t1.c FROM t2 WHERE t2.a < t1.a OR t1.a IS NULL) FROM t1
SELECT id, a NOT IN (SELECT a FROM t2 WHERE t2.c < t1.c), a > ALL (SELECT a FROM t3), a = ANY (SELECT a FROM t0), NULL IN (SELECT a FROM t0) FROM t1
SELECT id, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY y.b) r FROM t2 y WHERE y.c >= x.c) z) FROM t1 x
SELECT id, (SELECT y.id FROM t2 y WHERE y.a = x.a ORDER BY y.b DESC, y.id LIMIT 1 OFFSET 1) FROM t1 x
SELECT id, (SELECT sum(v) FROM (SELECT x.a AS v UNION ALL SELECT y.a FROM t3 y WHERE y.c = x.c) z) FROM t1 x
SELECT c, (SELECT count(*) FROM t2 WHERE t2.c = t1.c HAVING count(*) > 4), max(a) IN (SELECT a FROM t3) FROM t1 GROUP BY c
SELECT id FROM t1 x WHERE EXISTS (SELECT 1 FROM t2 y WHERE y.c = x.c AND NOT EXISTS (SELECT 1 FROM t3 z WHERE z.a = y.a AND z.b <> x.b))
SELECT x.id, y.* FROM t3 x LEFT JOIN LATERAL (SELECT count(*), min(s) FROM t2 WHERE t2.a = x.a) y ON x.c > 1
SELECT id, item, n FROM t1, UNNEST(items) WITH ORDINALITY u(item, n)
SELECT id, item FROM t1 LEFT JOIN UNNEST(items) u(item) ON true
SELECT items[1], items[3], length(items), items = ARRAY[1], ARRAY[day, NULL], ARRAY[d][1], array_to_string(items, ',') FROM t1 WHERE length(items) > 0
SELECT a, c, grouping(a, c), count(*), sum(b), count(DISTINCT s) FROM t1 GROUP BY CUBE (a, c)
SELECT a, count(*), count(DISTINCT b), max(s) FROM t0 GROUP BY ROLLUP (a)
SELECT a + 1, sum(a) FROM t1 GROUP BY GROUPING SETS ((a + 1), (a + 1, s), (), ()) HAVING a + 1 IS NULL
SELECT c, count(DISTINCT a), sum(DISTINCT b), avg(DISTINCT a) FILTER (WHERE b > 0), count(*) FILTER (WHERE s > 'a'), bool_and(a > 0) FROM t1 GROUP BY 1
SELECT c, string_agg(s, ',' ORDER BY id DESC), array_agg(day ORDER BY id DESC) FROM t1 GROUP BY ROLLUP (c)
SELECT c, array_agg(DISTINCT a ORDER BY a), count(DISTINCT b) FROM t1 GROUP BY c
SELECT c, percentile_cont(0.3) WITHIN GROUP (ORDER BY f DESC), percentile_disc(0.5) WITHIN GROUP (ORDER BY d) FROM t1 GROUP BY c
SELECT DISTINCT -f * 0 = 0, c % 2 AS parity, items FROM t1
SELECT count(*) FROM (SELECT DISTINCT f * a FROM t1) x
SELECT id, row_number() OVER (PARTITION BY c ORDER BY id), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, sum(b) OVER w, count(*) OVER () FROM t1 WINDOW w AS (PARTITION BY c ORDER BY a DESC)
SELECT id, lag(a) OVER w, lead(s, 2, 'none') OVER w, ntile(7) OVER w, first_value(a) OVER w, last_value(a) OVER w, nth_value(day, 3) OVER w FROM t1 WINDOW w AS (ORDER BY id)
SELECT id, sum(d) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING), min(s) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 4 FOLLOWING), array_agg(a) OVER (ORDER BY id ROWS 2 PRECEDING) FROM t1
SELECT id, count(*) OVER (ORDER BY a DESC NULLS LAST RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING), avg(c) OVER (ORDER BY day RANGE INTERVAL '29' DAY PRECEDING) FROM t1
SELECT c, sum(sum(a)) OVER (ORDER BY c) FROM t1 GROUP BY c QUALIFY rank() OVER (ORDER BY c DESC) < 4
SELECT a, b FROM t1 UNION SELECT b, d FROM t2 UNION SELECT NULL, NULL ORDER BY 1 NULLS FIRST, 2 DESC
SELECT a FROM t1 EXCEPT ALL SELECT a FROM t2 INTERSECT ALL SELECT c FROM t1
SELECT a, s FROM t1 INTERSECT SELECT a, s FROM t2 EXCEPT SELECT a, s FROM t3
WITH x(n) AS (SELECT a FROM t1), t1 AS (SELECT n + 1 AS n FROM x) SELECT * FROM t1 JOIN x USING (n)
WITH x AS (SELECT c, sum(f) AS v FROM t1 GROUP BY c) SELECT c, v NOT IN (SELECT v FROM x ORDER BY c LIMIT 2), (SELECT count(*) FROM x, x y) FROM x WHERE v < (SELECT max(v) FROM x y WHERE y.c <> x.c)
SELECT * FROM (VALUES (1, 'a'), (2.5, NULL)) v(n, s), generate_series(2, 3) g(i)
SELECT id FROM t1 ORDER BY f DESC NULLS LAST, s NULLS FIRST, -id LIMIT 7 OFFSET 3
SELECT id FROM t1 ORDER BY d, day DESC, id OFFSET 30
SELECT * EXCLUDE (items, day) FROM t1 ORDER BY id LIMIT 0
SELECT i % 1000, count(*), min(j) FROM generate_series(1, 30000) x(i) LEFT JOIN generate_series(15000, 60000) y(j) ON i = j AND i % 3 <> j % 5 GROUP BY 1
SELECT count(*), sum(i) FROM generate_series(1, 20000) x(i) WHERE i % 2 = 0 OR EXISTS (SELECT 1 FROM generate_series(1, 40000) y(j) WHERE j = 3 * i AND j % 7 > i % 7)
SELECT count(*), sum(j) FROM generate_series(1, 100000) x(i) JOIN generate_series(1, 100000) y(j) ON j BETWEEN i - 1 AND i + 1
SELECT 'chr' || c % 2, 'a' || c + 1 || 'b', 1 + c * 2 || s || 3 * (c - 1) - 4, s || (s || (c + 1) * 2), length(s || 'a') + 1, s || c::BIGINT - 1 LIKE 'a' || '%' FROM t1
SELECT x.id, z.id FROM t1 x LEFT JOIN t2 y ON x.a = y.a JOIN t3 z ON y.c = z.c AND coalesce(y.b, 0) < 5 WHERE z.c = (SELECT min(c) FROM t2)
