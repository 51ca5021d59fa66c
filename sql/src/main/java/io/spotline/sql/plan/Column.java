package io.spotline.sql.plan;

/** A value of each row. Two columns are equal only if they are one object. */
public final class Column implements Expression {
    private final String name;
    private final SqlType type;
    private final Provenance provenance;

    /** The {@code name} appears in explanations, and need not be unique. */
    public Column(String name, SqlType type) {
        this(name, type, Provenance.NONE);
    }

    public Column(String name, SqlType type, Provenance provenance) {
        this.provenance = provenance;
        this.name = name;
        this.type = type;
    }

    /** Returns a new column for the value of {@code expression}. */
    public static Column createFor(Expression expression) {
        return createFor(expression instanceof Column column ? column.name : "value", expression);
    }

    public static Column createFor(String name, Expression expression) {
        return new Column(name, expression.type(), Provenance.deriveFrom(expression));
    }

    Provenance getProvenance() {
        return provenance;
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
