package io.spotline.sql.codegen;

import static java.lang.constant.ConstantDescs.CD_Object;

import io.spotline.sql.plan.Column;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.MethodTypeDesc;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The columns in one argument of a generated function.
 *
 * @param isNullable whether the argument itself can be null, as for the outer side of a join
 */
record Parameter(Map<Column, Accessor> accessors, boolean isNullable) {
    static final Parameter UNUSED = new Parameter(Map.of(), false);

    /**
     * @param readValue replaces the argument on the stack with the value
     * @param isBoxed whether that is an object even for a primitive type
     */
    record Accessor(Consumer<CodeBuilder> readValue, boolean isNullable, boolean isBoxed) {}

    /** The argument is a record, whose first components are {@code columns}. */
    static Parameter fromRecord(JobClasses classes, RowType type, List<Column> columns) {
        Map<Column, Accessor> accessors = new LinkedHashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            RowType.Component component = type.components().get(index);
            String name = RowType.getComponentName(index);
            MethodTypeDesc getter = MethodTypeDesc.of(classes.describeComponent(component));
            accessors.put(
                    columns.get(index),
                    new Accessor(
                            code ->
                                    code.checkcast(type.descriptor())
                                            .invokevirtual(type.descriptor(), name, getter),
                            component.isNullable(),
                            component.isNullable()));
        }
        return new Parameter(accessors, false);
    }

    /** The argument is the value of {@code column}. */
    static Parameter fromValue(Column column, boolean isNullable) {
        return new Parameter(Map.of(column, new Accessor(_ -> {}, isNullable, true)), false);
    }

    /** The argument is a {@code Long} with the value of an int or a long {@code column}. */
    static Parameter fromLongKey(Column column) {
        Consumer<CodeBuilder> readValue =
                code -> {
                    Bytecodes.unboxValue(code, long.class);
                    code.conversion(TypeKind.LONG, TypeKind.from(column.type().getJavaType()));
                };
        return new Parameter(Map.of(column, new Accessor(readValue, false, false)), false);
    }

    /** The argument is an array with the values of {@code columns}. */
    static Parameter fromArray(List<Column> columns) {
        Map<Column, Accessor> accessors = new LinkedHashMap<>();
        for (Column column : columns) {
            int index = accessors.size();
            accessors.put(
                    column,
                    new Accessor(
                            code ->
                                    code.checkcast(CD_Object.arrayType())
                                            .loadConstant(index)
                                            .aaload(),
                            true,
                            true));
        }
        return new Parameter(accessors, false);
    }

    Parameter withNullable(boolean newIsNullable) {
        return new Parameter(accessors, newIsNullable);
    }

    /** Adds a column that is true, or null with the argument. */
    Parameter withPresence(Column column) {
        Map<Column, Accessor> extended = new LinkedHashMap<>(accessors);
        extended.put(column, new Accessor(code -> code.pop().iconst_1(), false, false));
        return new Parameter(extended, isNullable);
    }

    /** Gives the values of the columns in {@code sourcesByColumn} new columns. */
    Parameter renameColumns(Map<Column, ?> sourcesByColumn) {
        Map<Column, Accessor> renamed = new LinkedHashMap<>();
        sourcesByColumn.forEach(
                (column, source) ->
                        renamed.put(
                                column, Objects.requireNonNull(accessors.get((Column) source))));
        return new Parameter(renamed, isNullable);
    }
}
