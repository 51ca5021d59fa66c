package io.spotline.sql.parse;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/** Compares the nodes of one script, regardless of their positions. */
public record SyntaxComparator(Script script) {
    /** Returns whether two nodes have the same syntax, which then has one meaning in a scope. */
    public boolean hasSameSyntax(@Nullable SqlNode first, @Nullable SqlNode second) {
        if (first == null || second == null || first.getClass() != second.getClass()) {
            return first == null && second == null;
        }
        return switch (first) {
            case SqlDynamicParam _ ->
                    script.getParameterName(first).equals(script.getParameterName(second));
            case SqlCall call ->
                    hasSameOperator(call, (SqlCall) second)
                            && hasSameNodes(
                                    call.getOperandList(), ((SqlCall) second).getOperandList());
            case SqlNodeList list -> hasSameNodes(list, (SqlNodeList) second);
            case SqlUnknownLiteral typed when !typed.tag.equals(((SqlUnknownLiteral) second).tag) ->
                    false;
            default -> first.equalsDeep(second, Litmus.IGNORE);
        };
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hasSameOperator(SqlCall first, SqlCall second) {
        // SqlOperator.equals ignores options such as WITH ORDINALITY.
        boolean isSame =
                first.getOperator() instanceof SqlUnresolvedFunction function
                        ? function.getName().equalsIgnoreCase(second.getOperator().getName())
                        : first.getOperator() == second.getOperator();
        return isSame
                && hasSameSyntax(first.getFunctionQuantifier(), second.getFunctionQuantifier());
    }

    private boolean hasSameNodes(
            List<? extends @Nullable SqlNode> first, List<? extends @Nullable SqlNode> second) {
        return first.size() == second.size()
                && IntStream.range(0, first.size())
                        .allMatch(index -> hasSameSyntax(first.get(index), second.get(index)));
    }
}
