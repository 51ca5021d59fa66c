package io.spotline.sql.bind;

import io.spotline.sql.function.Arithmetic;
import io.spotline.sql.function.ScalarFunctions;
import io.spotline.sql.parse.Script;
import io.spotline.sql.plan.Expression;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/**
 * Binds {@code ||} and the arithmetic around it with the precedence of PostgreSQL. Calcite binds
 * {@code ||} like {@code *}, so the operators inside one pair of parentheses are taken in their
 * written order.
 */
final class InfixChain {
    private record Infix(int precedence, BinaryOperator<Expression> createCall) {}

    private static final Map<String, Infix> OPERATORS =
            Map.of(
                    "||",
                            new Infix(
                                    0,
                                    (left, right) ->
                                            ScalarFunctions.createCall("||", List.of(left, right))),
                    "+", new Infix(1, Arithmetic.ADD::createCall),
                    "-", new Infix(1, Arithmetic.SUBTRACT::createCall),
                    "*", new Infix(2, Arithmetic.MULTIPLY::createCall),
                    "/", new Infix(2, Arithmetic.DIVIDE::createCall),
                    "%", new Infix(2, Arithmetic.MODULO::createCall));

    private final ExpressionBinder binder;
    private final Deque<Expression> operands = new ArrayDeque<>();
    private final Deque<Infix> operators = new ArrayDeque<>();

    private InfixChain(ExpressionBinder binder) {
        this.binder = binder;
    }

    /**
     * Returns whether {@code node} is a concatenation, or arithmetic that has one as an operand.
     */
    static boolean hasConcatenation(SqlNode node) {
        return node instanceof SqlCall call
                && call.getOperator() instanceof SqlBinaryOperator operator
                && OPERATORS.containsKey(operator.getName())
                && (operator.getName().equals("||")
                        || hasConcatenation(call.operand(1))
                        || hasConcatenation(call.operand(0)));
    }

    static Expression bindChain(ExpressionBinder binder, SqlCall root) {
        InfixChain chain = new InfixChain(binder);
        chain.addNode(root, chain.findDepth(root));
        chain.applyOperators(0);
        return chain.operands.pop();
    }

    private int findDepth(SqlCall call) {
        Script script = binder.context().script();
        return script.findOperatorDepth(call.operand(0), call.operand(1));
    }

    private void addNode(SqlNode node, int depth) {
        if (node instanceof SqlCall call && hasConcatenation(call) && findDepth(call) == depth) {
            Infix operator = Objects.requireNonNull(OPERATORS.get(call.getOperator().getName()));
            addNode(call.operand(0), depth);
            applyOperators(operator.precedence);
            operators.push(operator);
            addNode(call.operand(1), depth);
        } else {
            operands.push(binder.bindExpression(node));
        }
    }

    private void applyOperators(int minPrecedence) {
        while (!operators.isEmpty() && operators.element().precedence >= minPrecedence) {
            Expression right = operands.pop();
            operands.push(
                    binder.replaceKey(operators.pop().createCall.apply(operands.pop(), right)));
        }
    }
}
