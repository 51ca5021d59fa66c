package io.spotline.execution.sink;

import io.spotline.protocol.message.TsvColumns;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Collects what the bytes of a TSV file do not tell about the values of its text columns. */
final class TsvValueTracker {
    private final BitSet periodColumns = new BitSet();
    private final BitSet nullColumns = new BitSet();
    private boolean hasAmbiguousValue;

    /** {@code value} is a {@code String}, a {@code byte[]} or a {@code Character}. */
    void addValue(int columnIndex, @Nullable Object value) {
        switch (value) {
            case null -> nullColumns.set(columnIndex);
            case byte[] bytes ->
                    addText(columnIndex, bytes.length, bytes.length == 0 ? ' ' : bytes[0]);
            case String text ->
                    addText(columnIndex, text.length(), text.isEmpty() ? ' ' : text.charAt(0));
            default -> addText(columnIndex, 1, (Character) value);
        }
    }

    private void addText(int columnIndex, int length, int firstCharacter) {
        if (firstCharacter == '.' && length == 1) {
            periodColumns.set(columnIndex);
            hasAmbiguousValue = true;
        } else if (firstCharacter == ' ' || firstCharacter == '"') {
            hasAmbiguousValue = true;
        }
    }

    TsvColumns describeColumns() {
        return TsvColumns.newBuilder()
                .setHasAmbiguousValue(hasAmbiguousValue)
                .addAllPeriodColumns(periodColumns.stream().boxed().toList())
                .addAllNullColumns(nullColumns.stream().boxed().toList())
                .build();
    }
}
