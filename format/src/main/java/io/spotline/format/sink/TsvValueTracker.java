package io.spotline.format.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.protocol.message.TsvColumns;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Collects what the bytes of a TSV file do not tell about the values of its text columns. */
public final class TsvValueTracker {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private final BitSet periodColumns = new BitSet();
    private final BitSet nullColumns = new BitSet();
    private boolean hasAmbiguousValue;
    private boolean hasCsvRows;

    void addCsvRow() {
        hasCsvRows = true;
    }

    /** {@code value} is a {@code String}, a {@code byte[]} or a {@code Character}. */
    public void addValue(int columnIndex, @Nullable Object value) {
        switch (value) {
            case null -> nullColumns.set(columnIndex);
            case byte[] bytes -> addText(columnIndex, bytes.length, getFirstCharacter(bytes));
            case String text ->
                    addText(columnIndex, text.length(), text.isEmpty() ? ' ' : text.charAt(0));
            default -> addText(columnIndex, 1, (Character) value);
        }
    }

    /** Decodes only ASCII and U+FEFF. */
    private static int getFirstCharacter(byte[] bytes) {
        int length = BYTE_ORDER_MARK.length;
        if (Arrays.equals(bytes, 0, Math.min(bytes.length, length), BYTE_ORDER_MARK, 0, length)) {
            return '\uFEFF';
        }
        return bytes.length == 0 ? ' ' : bytes[0];
    }

    private void addText(int columnIndex, int length, int firstCharacter) {
        if (firstCharacter == '.' && length == 1) {
            periodColumns.set(columnIndex);
            hasAmbiguousValue = true;
        } else if (firstCharacter == ' ' || firstCharacter == '"' || firstCharacter == '\uFEFF') {
            hasAmbiguousValue = true;
        }
    }

    /** Describes the values since the previous call. */
    public TsvColumns takeColumns() {
        TsvColumns columns =
                TsvColumns.newBuilder()
                        .setHasAmbiguousValue(hasAmbiguousValue || hasCsvRows)
                        .setHasCsvRows(hasCsvRows)
                        .addAllPeriodColumns(periodColumns.stream().boxed().toList())
                        .addAllNullColumns(nullColumns.stream().boxed().toList())
                        .build();
        hasAmbiguousValue = false;
        hasCsvRows = false;
        periodColumns.clear();
        nullColumns.clear();
        return columns;
    }
}
