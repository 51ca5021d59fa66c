package io.spotline.sql.bind;

import io.spotline.api.MalformedRecordException;
import io.spotline.sql.parse.Script;
import io.spotline.sql.parse.SqlException;
import io.spotline.sql.parse.SyntaxComparator;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.table.TableFunctions;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/** What all queries of a script share. */
record Context(
        Script script,
        QueryText queryText,
        TableFunctions tableFunctions,
        NamedRelations namedRelations) {
    /** Gives the errors of {@code action} that have no position that of {@code node}. */
    <T> T bindAt(SqlNode node, Supplier<T> action) {
        try {
            return action.get();
        } catch (QueryException | MalformedRecordException exception) {
            throw createError(node, String.valueOf(exception.getMessage()));
        }
    }

    void runAt(SqlNode node, Runnable action) {
        bindAt(
                node,
                () -> {
                    action.run();
                    return node;
                });
    }

    boolean hasSameSyntax(SqlNode first, SqlNode second) {
        return new SyntaxComparator(script).hasSameSyntax(first, second);
    }

    SqlException createError(SqlNode node, String message) {
        return script.createError(node, message);
    }

    SqlException createUnsupportedError(SqlNode node) {
        String name = node instanceof SqlCall call ? call.getOperator().getName() : "";
        return createError(node, "%.80s is unsupported".formatted(name.isEmpty() ? node : name));
    }
}
