package io.spotline.execution.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Descending;
import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codecs;
import io.spotline.format.column.ColumnEncoder;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EntrySchemaTest {
    record Row(long id, int rank, String name) {}

    private record Order(@Descending int rank, long id) {}

    static Stream<KeyDefinition<?, Row>> listKeys() {
        KeyDefinition<Long, Row> idKey = KeyDefinition.defineLongKey(Row.class, Row::id, true);
        return Stream.of(
                idKey,
                KeyDefinition.defineLongKey(Row.class, row -> row.id() / 2, true),
                KeyDefinition.defineLongKey(Row.class, Row::id, false),
                KeyDefinition.defineKey(Row.class, String.class, Row::name, true),
                KeyDefinition.defineKey(Row.class, String.class, Row::name, false),
                KeyDefinition.defineKey(Row.class, Order.class, EntrySchemaTest::getOrder, true),
                KeyDefinition.defineKey(Row.class, Order.class, EntrySchemaTest::getOrder, false),
                idKey.withValueOrder(new KeyDefinition.ValueOrder<>(String.class, Row::name)),
                idKey.withValueOrder(new KeyDefinition.ValueOrder<>(Integer.class, Row::rank)));
    }

    @ParameterizedTest
    @MethodSource("listKeys")
    void schemaMatchesTheEntries(KeyDefinition<?, Row> key) {
        KeyEncoder<?, Row> keyEncoder = KeyEncoder.createEncoder(key);
        ByteWriter block = new ByteWriter();
        for (int index = 0; index < 100; index++) {
            Row row = new Row(index, -index * index, "n".repeat(index));
            EntryBuilder entry = keyEncoder.encodeEntry(row, Codecs.getCodec(Row.class));
            block.writeRawBytes(entry.getBuffer(), entry.getEntryOffset(), entry.getEntryLength());
        }

        ColumnEncoder encoder = new ColumnEncoder(key.describeEntries(), false);

        assertThat(encoder.encodeRows(block.getBuffer(), 0, block.getPosition())).isTrue();
    }

    private static Order getOrder(Row row) {
        return new Order(row.rank(), row.id());
    }
}
