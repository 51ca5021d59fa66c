package io.spotline.format.source;

import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import io.spotline.api.TsvOptions;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.TsvColumns;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.BitSet;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The fields of a TSV file that are values although they resemble null, according to the manifest
 * of the job that wrote it. Only a component of a text type receives such a value.
 */
final class WrittenColumns {
    private static final Pattern TSV_PART_NAME = Pattern.compile("/part-\\d+\\.tsv(\\.\\w+)?$");

    private final BitSet emptyValueFields = new BitSet();
    private final BitSet periodValueFields = new BitSet();
    private final BitSet ambiguousFields = new BitSet();

    /** Component {@code i} of {@code type} is read from field {@code fieldIndexes[i]}. */
    WrittenColumns(FileSplit split, Class<?> type, int[] fieldIndexes, TsvOptions options) {
        if (!isDescribed(split)) {
            return;
        }
        TsvColumns columns = getObject(split).getTsvColumns();
        boolean hasCsvRows = columns.getHasCsvRows();
        RecordComponent[] components = type.getRecordComponents();
        for (int index = 0; index < components.length; index++) {
            Class<?> componentType = components[index].getType();
            int fieldIndex = fieldIndexes[index];
            boolean isString = componentType == String.class || componentType == byte[].class;
            emptyValueFields.set(
                    fieldIndex,
                    isString && !hasCsvRows && !options.nullMarker().equals(Optional.of("")));
            if ((isString || componentType == Character.class)
                    && options.nullMarker().isEmpty()
                    && (hasCsvRows || columns.getPeriodColumnsList().contains(fieldIndex))) {
                periodValueFields.set(fieldIndex);
                ambiguousFields.set(fieldIndex, columns.getNullColumnsList().contains(fieldIndex));
            }
        }
    }

    private static InputSplit getObject(FileSplit split) {
        return split instanceof ObjectSplit stored
                ? stored.split()
                : InputSplit.getDefaultInstance();
    }

    static boolean isCommitted(FileSplit split) {
        return getObject(split).getIsCommitted();
    }

    /**
     * Returns whether a field's leading quote can be that of SQL's COPY, whose parts were unmarked
     * up to release 0.5.0. The manifest describes an output of {@code writeTsv} with such a value,
     * unless it has a null marker.
     */
    static boolean mayHaveCsvQuotes(FileSplit split, TsvOptions options) {
        return (hasCsvRows(split)
                        || (isCommitted(split)
                                && !isDescribed(split)
                                && options.nullMarker().orElse("").isEmpty()))
                && TSV_PART_NAME.matcher(split.getFileUri()).find();
    }

    /** Returns whether the manifest marks the file as a part of SQL's COPY. */
    static boolean hasCsvRows(FileSplit split) {
        return getObject(split).getTsvColumns().getHasCsvRows();
    }

    /**
     * Returns whether a manifest lists the file as written lines, so that none is padding or a
     * signature.
     */
    static boolean isWrittenText(FileSplit split) {
        return getObject(split).getIsText();
    }

    /** Applies only those checks for binary content that the manifest leaves in doubt. */
    static LineReader openLines(FileSplit split) throws IOException {
        return isWrittenText(split)
                ? LineReader.openVerbatim(split)
                : LineReader.open(split, /* acceptsNul= */ getObject(split).getMayBeText());
    }

    /** Returns whether the manifest describes the columns, so that each line is a written row. */
    static boolean isDescribed(FileSplit split) {
        return getObject(split).getTsvColumns().getHasAmbiguousValue();
    }

    /** See {@link TabFields.ValuePredicate}. */
    boolean isValue(int fieldIndex, boolean isEmpty) {
        return (isEmpty ? emptyValueFields : periodValueFields).get(fieldIndex);
    }

    /** Throws if a field is a period that can stand for null or for itself. */
    void rejectAmbiguousPeriods(TabFields fields) {
        for (int index = ambiguousFields.nextSetBit(0);
                index >= 0 && index < fields.getFieldCount();
                index = ambiguousFields.nextSetBit(index + 1)) {
            if (fields.getLength(index) == 1 && fields.startsWith(index, (byte) '.')) {
                throw fields.createRowException(
                        "writeTsv wrote both null and the value \".\" as a period in column %d; write and read the output with TsvOptions.DEFAULT.withNullMarker(\"\\\\N\"), or read each period as null with withNullMarker(\".\")"
                                .formatted(index + 1));
            }
        }
    }
}
