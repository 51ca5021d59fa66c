package io.spotline.format.sink;

import io.spotline.api.CsvRowFormatter;
import io.spotline.api.TsvOptions;
import java.util.function.Function;

/** Formats a record as one line. Stateless, so one instance serves all tasks of a sink. */
public abstract sealed class LineFormat<T> permits LineFormat.TextLineFormat, TsvLineFormat {
    public static <T> LineFormat<T> createTextFormat(Function<? super T, String> formatLine) {
        return new TextLineFormat<>(formatLine);
    }

    /**
     * Throws {@link IllegalArgumentException} unless {@code type} is a scalar or a record of them.
     */
    public static <T> LineFormat<T> createTsvFormat(Class<T> type, TsvOptions options) {
        return new TsvLineFormat<>(type, options);
    }

    /** Returns whether {@link PartWriter#describeColumns} can report anything for this format. */
    public boolean tracksValues() {
        return false;
    }

    /** Appends {@code record} and a line feed. */
    abstract void appendLine(T record, LineBuffer buffer);

    static final class TextLineFormat<T> extends LineFormat<T> {
        private final Function<? super T, String> formatLine;

        private TextLineFormat(Function<? super T, String> formatLine) {
            this.formatLine = formatLine;
        }

        @Override
        public boolean tracksValues() {
            return formatLine instanceof CsvRowFormatter;
        }

        @Override
        void appendLine(T record, LineBuffer buffer) {
            if (tracksValues()) {
                buffer.trackCsvRow();
            }
            String line = formatLine.apply(record);
            if (line == null) {
                throw new IllegalArgumentException("formatLine returned null for " + record);
            }
            buffer.appendLine(line);
        }
    }
}
