package io.spotline.sql.runtime;

import io.spotline.api.MalformedRecordException;

/** Arithmetic of INTEGER, BIGINT and the unscaled values of short decimals. */
public final class Integers {
    private Integers() {}

    public static int add(int left, int right) {
        return toInteger((long) left + right);
    }

    public static int subtract(int left, int right) {
        return toInteger((long) left - right);
    }

    public static int multiply(int left, int right) {
        return toInteger((long) left * right);
    }

    public static int divide(int left, int right) {
        return toInteger(divide((long) left, (long) right));
    }

    public static int modulo(int left, int right) {
        return (int) modulo((long) left, (long) right);
    }

    public static long add(long left, long right) {
        long sum = left + right;
        if (((left ^ sum) & (right ^ sum)) < 0) {
            throw createOverflowException(left, "+", right);
        }
        return sum;
    }

    public static long subtract(long left, long right) {
        long difference = left - right;
        if (((left ^ right) & (left ^ difference)) < 0) {
            throw createOverflowException(left, "-", right);
        }
        return difference;
    }

    public static long multiply(long left, long right) {
        long product = left * right;
        if (Math.multiplyHigh(left, right) != product >> (Long.SIZE - 1)) {
            throw createOverflowException(left, "*", right);
        }
        return product;
    }

    public static long divide(long left, long right) {
        checkDivisor(right != 0);
        return right == -1 ? subtract(0, left) : left / right;
    }

    public static long modulo(long left, long right) {
        checkDivisor(right != 0);
        return left % right;
    }

    public static long andBits(long left, long right) {
        return left & right;
    }

    public static long orBits(long left, long right) {
        return left | right;
    }

    public static long shiftRight(long value, int bitCount) {
        return value >> bitCount;
    }

    public static long toLong(int value) {
        return value;
    }

    /** Widens an operand that stays an INTEGER in PostgreSQL, unlike one of {@link #toLong}. */
    public static long widenInteger(int value) {
        return value;
    }

    /** Gives the same value another SQL type. */
    public static long toLong(long value) {
        return value;
    }

    public static int toInteger(long value) {
        if ((int) value != value) {
            throw new MalformedRecordException(
                    value + " is out of range for INTEGER; cast an operand to BIGINT");
        }
        return (int) value;
    }

    public static int checkWidth(int value, int bitCount) {
        if (value >> (bitCount - 1) != value >> (Integer.SIZE - 1)) {
            throw new MalformedRecordException(
                    value + " is out of range for an integer of " + bitCount + " bits");
        }
        return value;
    }

    public static long parseText(String text) {
        try {
            return Long.parseLong(Values.checkSyntax(text, Values.INTEGER_SYNTAX, "an integer"));
        } catch (NumberFormatException _) {
            throw Values.createCastException(text, "in the range of BIGINT");
        }
    }

    /** Adds without overflow, where a result near the limit may be imprecise. */
    public static long addSaturating(long value, int step) {
        long sum = value + step;
        return (sum < value) == (step < 0) ? sum : value;
    }

    /** Packs two values into one key. */
    public static long packPair(int high, int low) {
        return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
    }

    /** Returns the number, from 1, of the nearly equal tile that has the row. */
    public static int computeTile(long rowNumber, long rowCount, long tileCount) {
        if (tileCount <= 0) {
            throw new MalformedRecordException("the argument of ntile must be positive");
        }
        long size = rowCount / tileCount;
        long largeTileRowCount = rowCount % tileCount * (size + 1);
        return toInteger(
                rowNumber <= largeTileRowCount
                        ? (rowNumber - 1) / (size + 1) + 1
                        : (rowNumber - 1 - largeTileRowCount) / size + rowCount % tileCount + 1);
    }

    static void checkDivisor(boolean isNonzero) {
        if (!isNonzero) {
            throw new MalformedRecordException("division by zero");
        }
    }

    private static MalformedRecordException createOverflowException(
            long left, String operator, long right) {
        return new MalformedRecordException(
                left + " " + operator + " " + right + " is out of range for BIGINT");
    }
}
