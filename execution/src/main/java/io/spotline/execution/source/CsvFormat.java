package io.spotline.execution.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.spotline.api.BinarySignatures;
import io.spotline.api.Emitter;
import io.spotline.api.Fields;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.PushbackReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/**
 * RFC 4180 files with a header; columns map to record components by name. Not splittable, because a
 * line break can be inside a quoted field.
 */
public final class CsvFormat<T> implements InputFormat<T> {
    private final Class<T> type;
    private final char separator;
    private final RowParser<T> parser;

    /** Throws {@link IllegalArgumentException} unless {@code type} is a record of scalars. */
    public CsvFormat(Class<T> type, char separator) {
        if (separator == '"' || separator == '\r' || separator == '\n') {
            throw new IllegalArgumentException("separator must not be a quote or a line break");
        }
        this.type = type;
        this.separator = separator;
        this.parser = new RowParser<>(type);
    }

    @Override
    public Class<T> getRecordType() {
        return type;
    }

    @Override
    public boolean isSplittable() {
        return false;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<T> output) throws IOException {
        try (PushbackInputStream content =
                new PushbackInputStream(split.openContent(), BinarySignatures.PREFIX_BYTES)) {
            byte[] prefix = content.readNBytes(BinarySignatures.PREFIX_BYTES);
            BinarySignatures.rejectBinaryContent(prefix, prefix.length);
            content.unread(prefix);
            PushbackReader text =
                    new PushbackReader(new InputStreamReader(content, UTF_8.newDecoder()));
            int firstCharacter = text.read();
            if (firstCharacter != '\uFEFF' && firstCharacter >= 0) {
                text.unread(firstCharacter);
            }
            CsvFields row =
                    new CsvFields(
                            CsvReader.builder()
                                    .fieldSeparator(separator)
                                    .allowUnclosedQuote(false)
                                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                                    .ofCsvRecord(text)
                                    .iterator());
            readRows(row, output);
        } catch (CharacterCodingException exception) {
            throwAtInvalidLine(split);
            throw exception;
        }
    }

    /** The decoder reads ahead of the parser, so only a second pass finds the line number. */
    private static void throwAtInvalidLine(FileSplit split) throws IOException {
        try (LineReader lines = LineReader.open(split)) {
            while (lines.readLine()) {
                lines.decodeLine();
            }
        }
    }

    private void readRows(CsvFields row, Emitter<T> output) throws IOException {
        do {
            if (!row.readRow()) {
                return;
            }
        } while (row.isBlank());
        int columnCount = row.values.size();
        int[] fieldIndexes = parser.findFieldIndexes(row.values);
        while (row.readRow()) {
            // Spreadsheets save an empty row as separators alone.
            if (row.values.getFirst().isEmpty() && row.values.stream().allMatch(String::isEmpty)) {
                continue;
            }
            if (row.values.size() != columnCount) {
                if (row.isBlank()) {
                    continue;
                }
                throw row.createRowException(
                        "found %d columns, expected %d as in the header"
                                .formatted(row.values.size(), columnCount));
            }
            output.emit(parser.parseRow(row, fieldIndexes));
        }
    }

    private static final class CsvFields extends Fields {
        private final Iterator<CsvRecord> records;
        private List<String> values = List.of();
        private long lineNumber;

        CsvFields(Iterator<CsvRecord> records) {
            this.records = records;
        }

        boolean readRow() throws IOException {
            try {
                if (!records.hasNext()) {
                    return false;
                }
                CsvRecord record = records.next();
                values = record.getFields();
                lineNumber = record.getStartingLineNumber();
                return true;
            } catch (UncheckedIOException exception) {
                throw Objects.requireNonNull(exception.getCause());
            } catch (CsvParseException exception) {
                // The library also wraps what the content throws for corrupt compressed data.
                Throwable cause = exception.getCause() == null ? exception : exception.getCause();
                if (!(cause instanceof CsvParseException
                        || cause instanceof MalformedRecordException)) {
                    throw exception;
                }
                throw new MalformedRecordException(
                        "after line " + lineNumber + ": " + cause.getMessage());
            }
        }

        boolean isBlank() {
            return values.size() == 1 && values.getFirst().isBlank();
        }

        @Override
        public boolean isNull(int index) {
            return values.get(index).isEmpty();
        }

        @Override
        public String decodeString(int index) {
            return values.get(index);
        }

        @Override
        protected MalformedRecordException createRowException(String cause) {
            return new MalformedRecordException("line " + lineNumber + ": " + cause);
        }
    }
}
