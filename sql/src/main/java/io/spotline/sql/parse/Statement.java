package io.spotline.sql.parse;

import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlNode;

/** One statement of a script. */
public sealed interface Statement {
    SqlNode query();

    record Select(SqlNode query) implements Statement {}

    record CreateView(String name, List<String> columnNames, boolean replaces, SqlNode query)
            implements Statement {}

    /** The names of the {@code options} are in lowercase. */
    record Copy(SqlNode query, String outputName, Map<String, String> options)
            implements Statement {}
}
