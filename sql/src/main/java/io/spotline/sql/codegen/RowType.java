package io.spotline.sql.codegen;

import io.spotline.sql.plan.SqlType;
import java.lang.constant.ClassDesc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A generated record. A component that can be null has a wrapper type. */
record RowType(ClassDesc descriptor, List<Component> components) {
    /** The {@code columnName} is its name in files, if it is read or written. */
    record Component(
            SqlType type, boolean isNullable, boolean isDescending, @Nullable String columnName) {
        Component(SqlType type, boolean isNullable) {
            this(type, isNullable, false, null);
        }
    }

    static String getComponentName(int index) {
        return "c" + index;
    }
}
