package io.spotline.sql.plan;

/** A value of each row. Two columns are equal only if they are one object. */
public final class Column implements Expression {
    private final String name;
    private final SqlType type;

    /** The {@code name} appears in explanations, and need not be unique. */
    public Column(String name, SqlType type) {
        this.name = name;
        this.type = type;
    }

    /** Returns a new column for the value of {@code expression}. */
    public static Column createFor(Expression expression) {
        return new Column(
                expression instanceof Column column ? column.name : "value", expression.type());
    }

    public String getName() {
        return name;
    }

    @Override
    public SqlType type() {
        return type;
    }

    @Override
    public String toString() {
        return name;
    }
}
