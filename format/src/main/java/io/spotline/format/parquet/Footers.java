package io.spotline.format.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spotline.api.FileEncoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Joins the row groups of a file's sections in its footer. */
final class Footers {
    private static final String MAGIC = "PAR1";
    // Readers trust the statistics of strings only if they can parse this. It names no release, so
    // that a file's bytes do not change with one.
    private static final String CREATOR = "spotline version 1.0.0 (build 1)";

    private Footers() {}

    static byte[] encodeMagic() {
        return MAGIC.getBytes(US_ASCII);
    }

    static byte[] encodeSummary(List<RowGroup> rowGroups) throws IOException {
        ByteArrayOutputStream summary = new ByteArrayOutputStream();
        Util.writeFileMetaData(new FileMetaData(1, List.of(), 0, rowGroups), summary);
        return summary.toByteArray();
    }

    /** Returns everything that follows the row groups. */
    static byte[] encodeFooter(Field root, List<FileEncoder.Section> sections) throws IOException {
        List<RowGroup> rowGroups = new ArrayList<>();
        for (FileEncoder.Section section : sections) {
            for (RowGroup group :
                    Objects.requireNonNull(
                            Util.readFileMetaData(new ByteArrayInputStream(section.summary()))
                                    .getRow_groups())) {
                shiftOffsets(group, section.offset());
                rowGroups.add(group);
            }
        }
        List<SchemaElement> schema = ParquetSchemas.createElements(root);
        List<ColumnOrder> orders =
                schema.stream()
                        .filter(SchemaElement::isSetType)
                        .map(_ -> ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))
                        .toList();
        long rowCount = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(
                new FileMetaData(1, schema, rowCount, rowGroups)
                        .setCreated_by(CREATOR)
                        .setColumn_orders(orders),
                footer);
        footer.write(
                ByteBuffer.allocate(Integer.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(footer.size())
                        .array());
        footer.write(encodeMagic());
        return footer.toByteArray();
    }

    private static void shiftOffsets(RowGroup group, long sectionOffset) {
        group.setFile_offset(group.getFile_offset() + sectionOffset);
        for (ColumnChunk chunk : Objects.requireNonNull(group.getColumns())) {
            ColumnMetaData column = Objects.requireNonNull(chunk.getMeta_data());
            column.setData_page_offset(column.getData_page_offset() + sectionOffset);
            if (column.isSetDictionary_page_offset()) {
                column.setDictionary_page_offset(
                        column.getDictionary_page_offset() + sectionOffset);
            }
        }
    }
}
