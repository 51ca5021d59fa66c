package io.spotline.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import io.spotline.protocol.message.ResultColumn;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RowPrinterTest {
    @ParameterizedTest
    @EnumSource(ResultFormat.class)
    void limitsTheSizeOfABatchWithLongOrPaddedRows(ResultFormat format) throws Exception {
        String longRow = "[\"%s\",1]\n".formatted("A".repeat(100_000));
        String rows = longRow.repeat(200) + "[\"A\",1]\n".repeat(300);
        List<Integer> batchLengths = new ArrayList<>();
        List<Long> lineCounts = new ArrayList<>();
        PrintStream output =
                new PrintStream(OutputStream.nullOutputStream(), /* autoFlush= */ false, UTF_8) {
                    @Override
                    public void print(String batch) {
                        batchLengths.add(batch.length());
                        lineCounts.add(batch.lines().count());
                    }
                };

        RowPrinter.printRows(
                List.of(createColumn("bases"), createColumn("n")),
                ByteSource.wrap(rows.getBytes(UTF_8)),
                format,
                output);

        assertThat(batchLengths).allMatch(length -> length < 1.1 * RowPrinter.MAX_BATCH_CHAR_COUNT);
        assertThat(lineCounts.stream().mapToLong(Long::longValue).sum())
                .isEqualTo(format == ResultFormat.JSON ? 500 : 501);
    }

    @Test
    void givesEqualNamesDistinctJsonKeys() throws Exception {
        ByteArrayOutputStream output = new ByteArrayOutputStream();

        RowPrinter.printRows(
                List.of(createColumn("id"), createColumn("id"), createColumn("id_1")),
                ByteSource.wrap("[1,2,3]\n".getBytes(UTF_8)),
                ResultFormat.JSON,
                new PrintStream(output, /* autoFlush= */ true, UTF_8));

        assertThat(output.toString(UTF_8)).isEqualTo("{\"id\":1,\"id_2\":2,\"id_1\":3}\n");
    }

    private static ResultColumn createColumn(String name) {
        return ResultColumn.newBuilder().setName(name).build();
    }
}
