package io.spotline.sql.runtime;

import io.spotline.api.MalformedRecordException;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;

/** Arithmetic of REAL and DOUBLE, with the same results on every processor. */
public final class Doubles {
    private static final Pattern NONZERO_MANTISSA = Pattern.compile("[-+0.]*+[1-9]");

    private Doubles() {}

    public static double add(double left, double right) {
        return checkOverflow(left + right, left, right);
    }

    public static double subtract(double left, double right) {
        return checkOverflow(left - right, left, right);
    }

    public static double multiply(double left, double right) {
        return checkOverflow(left * right, left, right);
    }

    public static double divide(double left, double right) {
        Integers.checkDivisor(right != 0 || Double.isNaN(left));
        return checkOverflow(left / right, left, right);
    }

    public static double modulo(double left, double right) {
        Integers.checkDivisor(right != 0 || Double.isNaN(left));
        return left % right;
    }

    /** NaN equals itself and exceeds all other values, and -0 equals 0. */
    public static int compareValues(double left, double right) {
        return left == right ? 0 : Double.compare(left, right);
    }

    /** Replaces -0 with 0, which the engine's keys distinguish. */
    public static double normalizeZero(double value) {
        return value + 0.0;
    }

    public static float normalizeZero(float value) {
        return value + 0.0f;
    }

    /** Returns 0 for NaN. */
    public static double getSign(double value) {
        return value > 0 ? 1 : value < 0 ? -1 : 0;
    }

    public static double toDouble(long value) {
        return (double) value;
    }

    public static double toDouble(float value) {
        return value;
    }

    public static float toReal(double value) {
        float result = (float) value;
        if (Float.isInfinite(result) && Double.isFinite(value)) {
            throw new MalformedRecordException(value + " is out of range for REAL");
        }
        return result;
    }

    /** Ties round to even. */
    public static long toLong(double value) {
        if (!(value >= -0x1p63 && value < 0x1p63)) {
            throw new MalformedRecordException(value + " is out of range for BIGINT");
        }
        return (long) Math.rint(value);
    }

    /** Rounds to the nearest integer, and a tie away from zero. */
    public static double roundAwayFromZero(double value) {
        double nearest = Math.rint(value);
        return (Math.abs(value - nearest) == 0.5 ? value + Math.copySign(0.5, value) : nearest)
                + 0.0;
    }

    /** Throws if {@code value} has a fraction. */
    public static long toExactLong(double value) {
        if (value != Math.rint(value)) {
            throw new MalformedRecordException(value + " is not an integer");
        }
        return toLong(value);
    }

    public static double parseText(String text) {
        return switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "nan", "+nan", "-nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> {
                String number = Values.checkSyntax(text, Values.NUMBER_SYNTAX, "a number");
                double value = Double.parseDouble(number);
                if (Double.isInfinite(value)
                        || (value == 0 && NONZERO_MANTISSA.matcher(number).lookingAt())) {
                    throw Values.createCastException(text, "in the range of DOUBLE");
                }
                yield value;
            }
        };
    }

    /** Rounds the shortest decimal representation, so that 1.005 becomes 1.01. */
    public static double roundValue(double value, int digitCount) {
        return Double.isFinite(value)
                ? Decimals.roundValue(BigDecimal.valueOf(value), digitCount).doubleValue()
                : value;
    }

    public static double truncateValue(double value, int digitCount) {
        return Double.isFinite(value)
                ? Decimals.truncateValue(BigDecimal.valueOf(value), digitCount).doubleValue()
                : value;
    }

    public static double computePower(double base, double exponent) {
        return checkDomain(
                checkOverflow(StrictMath.pow(base, exponent), base, exponent),
                base + exponent * 0,
                "power");
    }

    public static double computeExponential(double value) {
        return checkOverflow(StrictMath.exp(value), value, 0);
    }

    public static double computeSquareRoot(double value) {
        return checkDomain(StrictMath.sqrt(value), value, "sqrt");
    }

    public static double computeLog(double value) {
        return checkDomain(value == 0 ? Double.NaN : StrictMath.log(value), value, "ln");
    }

    public static double computeLog10(double value) {
        return checkDomain(value == 0 ? Double.NaN : StrictMath.log10(value), value, "log");
    }

    public static double computeLog(double base, double value) {
        double quotient = divide(computeLog(value), computeLog(base));
        double integer = Math.rint(quotient);
        return StrictMath.pow(base, integer) == value ? integer : quotient;
    }

    public static double computeLog2(double value) {
        return computeLog(2, value);
    }

    public static double computeArcSine(double value) {
        return checkDomain(StrictMath.asin(value), value, "asin");
    }

    public static double computeArcCosine(double value) {
        return checkDomain(StrictMath.acos(value), value, "acos");
    }

    private static double checkDomain(double result, double argument, String functionName) {
        if (Double.isNaN(result) && !Double.isNaN(argument)) {
            throw new MalformedRecordException(functionName + " is undefined for " + argument);
        }
        return result;
    }

    private static double checkOverflow(double result, double left, double right) {
        if (Double.isInfinite(result) && Double.isFinite(left) && Double.isFinite(right)) {
            throw new MalformedRecordException("a result is out of range for DOUBLE");
        }
        return result;
    }
}
