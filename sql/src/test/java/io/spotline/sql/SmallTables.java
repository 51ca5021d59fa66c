package io.spotline.sql;

import java.sql.SQLException;
import java.util.List;

/** The tables t1 to t3, with nulls and duplicates, and t0 without rows. Only id is unique. */
final class SmallTables {
    private SmallTables() {}

    static void createTables(QueryChecker checker) throws SQLException {
        List<Integer> rowCounts = List.of(0, 40, 25, 9);
        for (int number = 0; number < rowCounts.size(); number++) {
            checker.createTable(
                    "t" + number,
                    """
                    SELECT range::INTEGER AS id,
                      [NULL, -2, 0, 1, 1, 2, 3, 5][(hash(range, N, 1) % 8 + 1)::INTEGER] AS a,
                      [NULL, NULL, 0, 1, 2, 7, 4000000000][(hash(range, N, 2) % 7 + 1)::INTEGER] AS b,
                      (hash(range, N, 3) % 5)::INTEGER AS c,
                      [NULL, 0, 1.5, -2.25, 99999.99][(hash(range, N, 4) % 5 + 1)::INTEGER]::DECIMAL(7, 2) AS d,
                      [NULL, 0, 0.5, -1.25, 3][(hash(range, N, 5) % 5 + 1)::INTEGER]::DOUBLE AS f,
                      [NULL, '', 'a', 'ab', 'B_c', 'é😀', 'ａ%'][(hash(range, N, 6) % 7 + 1)::INTEGER] AS s,
                      DATE '2024-01-31' + [NULL, 0, 29, 30, -20000][(hash(range, N, 7) % 5 + 1)::INTEGER] AS day,
                      [NULL, [], [1], [2, NULL, 2]][(hash(range, N, 8) % 4 + 1)::INTEGER] AS items
                    FROM range(COUNT)"""
                            .replace(" N,", " " + number + ",")
                            .replace("COUNT", rowCounts.get(number).toString()));
        }
    }
}
