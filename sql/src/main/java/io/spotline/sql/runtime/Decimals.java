package io.spotline.sql.runtime;

import io.spotline.api.MalformedRecordException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Exact arithmetic of wide decimals, and conversions of all decimals. Ties round away from 0. */
public final class Decimals {
    // Longs of up to this many digits are exact as doubles.
    private static final int EXACT_DOUBLE_DIGITS = 15;
    private static final int MAX_EXPONENT = 1000;

    private Decimals() {}

    public static BigDecimal add(BigDecimal left, BigDecimal right) {
        return left.add(right);
    }

    public static BigDecimal subtract(BigDecimal left, BigDecimal right) {
        return left.subtract(right);
    }

    public static BigDecimal multiply(BigDecimal left, BigDecimal right) {
        return left.multiply(right);
    }

    /** Divides the exact values, so that 0.3 / 0.1 is 3. */
    public static double divide(BigDecimal left, BigDecimal right) {
        Integers.checkDivisor(right.signum() != 0);
        int scale = Math.max(left.scale(), right.scale());
        BigDecimal dividend = left.movePointRight(scale);
        BigDecimal divisor = right.movePointRight(scale);
        return dividend.precision() <= EXACT_DOUBLE_DIGITS
                        && divisor.precision() <= EXACT_DOUBLE_DIGITS
                ? (double) dividend.longValue() / divisor.longValue() + 0.0
                : dividend.divide(divisor, MathContext.DECIMAL128).doubleValue();
    }

    public static BigDecimal modulo(BigDecimal left, BigDecimal right) {
        Integers.checkDivisor(right.signum() != 0);
        return left.remainder(right).setScale(Math.max(left.scale(), right.scale()));
    }

    public static BigDecimal toWide(long unscaledValue, int scale) {
        return BigDecimal.valueOf(unscaledValue, scale);
    }

    /** Gives the same value another SQL type. */
    public static BigDecimal toWide(BigDecimal value) {
        return value;
    }

    /** Shifts the unscaled value of {@code high} left by {@code bitCount}, and adds {@code low}. */
    public static BigDecimal appendLimb(BigDecimal high, long low, int bitCount) {
        return high.multiply(BigDecimal.valueOf(1L << bitCount))
                .add(BigDecimal.valueOf(low, high.scale()));
    }

    public static long toUnscaled(BigDecimal value) {
        try {
            return value.scaleByPowerOfTen(value.scale()).longValueExact();
        } catch (ArithmeticException _) {
            throw new MalformedRecordException(value + " is out of range for BIGINT");
        }
    }

    /** A negative {@code digitCount} rounds to tens, hundreds and so on. */
    public static BigDecimal roundValue(BigDecimal value, int digitCount) {
        return applyRounding(value, digitCount, RoundingMode.HALF_UP);
    }

    public static BigDecimal truncateValue(BigDecimal value, int digitCount) {
        return applyRounding(value, digitCount, RoundingMode.DOWN);
    }

    public static BigDecimal computeFloor(BigDecimal value, int digitCount) {
        return applyRounding(value, digitCount, RoundingMode.FLOOR);
    }

    public static BigDecimal computeCeiling(BigDecimal value, int digitCount) {
        return applyRounding(value, digitCount, RoundingMode.CEILING);
    }

    private static BigDecimal applyRounding(BigDecimal value, int digitCount, RoundingMode mode) {
        int scale = Math.clamp(digitCount, -MAX_EXPONENT, MAX_EXPONENT);
        return value.setScale(scale, mode).setScale(Math.max(scale, 0));
    }

    public static BigDecimal castValue(BigDecimal value, int precision, int scale) {
        BigDecimal result = roundValue(value, scale);
        if (result.precision() > precision) {
            throw new MalformedRecordException(
                    "%s is out of range for DECIMAL(%d, %d)".formatted(value, precision, scale));
        }
        return result;
    }

    public static long getSign(BigDecimal value) {
        return value.signum();
    }

    public static double toDouble(BigDecimal value) {
        return value.doubleValue();
    }

    public static BigDecimal fromDouble(double value) {
        if (!Double.isFinite(value)) {
            throw new MalformedRecordException(value + " is out of range for DECIMAL");
        }
        return BigDecimal.valueOf(value);
    }

    public static BigDecimal parseText(String text) {
        try {
            BigDecimal value =
                    new BigDecimal(Values.checkSyntax(text, Values.NUMBER_SYNTAX, "a number"));
            if (Math.abs((long) value.scale()) <= MAX_EXPONENT) {
                return value;
            }
        } catch (NumberFormatException _) {
            throw Values.createCastException(text, "a number");
        }
        throw Values.createCastException(text, "in the range of DECIMAL");
    }
}
