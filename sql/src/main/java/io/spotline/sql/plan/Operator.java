package io.spotline.sql.plan;

/** The operations that the optimizer understands, or that treat null specially. */
public enum Operator {
    AND,
    OR,
    NOT,
    IS_NULL,
    /** Pairs of a condition and a value, and then the default value. */
    CASE,
    COALESCE,
    /** A value, and literals of its type that are not null. */
    IN,
    /** The elements, which have external types. */
    LIST,
    /** A value whose null makes the struct and all its fields null, and then the fields. */
    STRUCT,
    /** A struct and the literal index of a field. */
    FIELD,
    /** Like the following comparisons, it has two operands of one type. */
    NOT_DISTINCT,
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL;

    /** Returns whether this is a comparison that is null if an operand is. */
    public boolean isComparison() {
        return compareTo(EQUAL) >= 0;
    }

    /** Returns the comparison that gives the same result for exchanged operands. */
    public Operator swapOperands() {
        return switch (this) {
            case LESS -> GREATER;
            case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
            case GREATER -> LESS;
            case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
            default -> this;
        };
    }

    public Operator negateComparison() {
        return switch (this) {
            case EQUAL -> NOT_EQUAL;
            case NOT_EQUAL -> EQUAL;
            case LESS -> GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> GREATER;
            case GREATER -> LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> LESS;
            default -> throw new IllegalStateException(this + " is no comparison");
        };
    }

    /** Returns the comparison's result for operands whose comparator returned {@code order}. */
    boolean acceptsOrder(int order) {
        return switch (this) {
            case EQUAL, NOT_DISTINCT -> order == 0;
            case LESS -> order < 0;
            case GREATER -> order > 0;
            default -> !negateComparison().acceptsOrder(order);
        };
    }
}
