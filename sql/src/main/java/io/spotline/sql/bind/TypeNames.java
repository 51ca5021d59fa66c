package io.spotline.sql.bind;

import io.spotline.sql.function.Casts;
import io.spotline.sql.function.ScalarFunctions;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Decimal;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.runtime.Integers;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlDataTypeSpec;

/** Casts to the types that queries can name. */
final class TypeNames {
    private TypeNames() {}

    static Expression castValue(Expression value, SqlDataTypeSpec spec) {
        String name = String.join(".", spec.getTypeName().names).toLowerCase(Locale.ROOT);
        return spec.getTypeNameSpec() instanceof SqlBasicTypeNameSpec basic
                ? castValue(
                        value,
                        name,
                        basic.getPrecision(),
                        basic.getScale() == RelDataType.SCALE_NOT_SPECIFIED ? 0 : basic.getScale())
                : castValue(value, name, -1, 0);
    }

    /** The {@code precision} is negative if the query has none. */
    static Expression castValue(Expression value, String name, int precision, int scale) {
        return switch (name) {
            case "boolean", "bool" -> Casts.castValue(value, Scalar.BOOLEAN);
            case "tinyint" -> castToNarrowInteger(value, Byte.SIZE);
            case "smallint", "int2" -> castToNarrowInteger(value, Short.SIZE);
            case "integer", "int4" -> Casts.castValue(value, Scalar.INTEGER);
            case "bigint", "int8" -> Casts.castValue(value, Scalar.BIGINT);
            case "real", "float4" -> Casts.castValue(value, Scalar.REAL);
            case "double", "float", "float8" -> Casts.castValue(value, Scalar.DOUBLE);
            case "decimal" -> Casts.castValue(value, getDecimalType(value, precision, scale));
            case "varchar", "text", "string" -> {
                Expression text = Casts.castValue(value, Scalar.VARCHAR);
                yield precision < 0
                        ? text
                        : ScalarFunctions.createCall(
                                "left", List.of(text, Literal.createInteger(precision)));
            }
            case "date" -> Casts.castValue(value, Scalar.DATE);
            case "timestamp", "timestamptz", "timestamp_tz" -> {
                if (precision >= 0 && precision < 6) {
                    throw new QueryException("a TIMESTAMP always has microseconds");
                }
                yield Casts.castValue(value, Scalar.TIMESTAMP);
            }
            case "interval" -> Casts.castValue(value, Scalar.INTERVAL);
            default -> throw new QueryException("the type " + name + " is unsupported");
        };
    }

    private static Expression castToNarrowInteger(Expression value, int bitCount) {
        return Call.create(
                Integers.class,
                "checkWidth",
                Scalar.INTEGER,
                Casts.castValue(value, Scalar.INTEGER),
                Literal.createInteger(bitCount));
    }

    private static SqlType getDecimalType(Expression value, int precision, int scale) {
        if (precision < 0 && value.type().isNumeric() && !value.type().isFloatingPoint()) {
            return Casts.getDecimalType(value);
        } else if (precision < 1
                || precision > Decimal.MAX_PRECISION
                || scale < 0
                || scale > precision) {
            throw new QueryException(
                    "write DECIMAL(precision, scale), with 0 <= scale <= precision <= 38");
        }
        return new Decimal(precision, scale);
    }
}
