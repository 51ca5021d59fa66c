package io.spotline.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The Parquet type of a {@code BigDecimal} component, or of a list of them. Without it, the type is
 * {@code DECIMAL(38, 18)}. A value that would have to be rounded fails the job. For reading, it
 * also marks a {@code long} as the unscaled value.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Decimal {
    /** The number of digits, from 1 to 38. */
    int precision();

    /** The number of those digits that follow the decimal point. */
    int scale();
}
