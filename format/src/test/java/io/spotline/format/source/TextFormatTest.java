package io.spotline.format.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class TextFormatTest {
    private static final TextFormat FORMAT = new TextFormat();

    @Provide
    Arbitrary<String> generateText() {
        return Arbitraries.of("a", "é", "\uFFFD", "0123456789", "\n", "\n", "\r\n")
                .list()
                .ofMaxSize(15)
                .map(parts -> String.join("", parts));
    }

    @Property(tries = 150)
    void readsEachLineOnceAtEverySplitSize(
            @ForAll("generateText") String text, @ForAll boolean hasByteOrderMark)
            throws IOException {
        InMemoryObject object = new InMemoryObject((hasByteOrderMark ? "\uFEFF" : "") + text);

        for (int splitBytes : new int[] {1, 2, 3, 5, 8, 13, 1000}) {
            assertThat(object.readRecords(FORMAT, splitBytes))
                    .as("splitBytes=%d", splitBytes)
                    .isEqualTo(text.stripTrailing().lines().toList());
        }
    }

    @Test
    void readsLinesLongerThanSplitsAndBuffer() throws IOException {
        List<String> lines =
                List.of("a".repeat(65_535), "b".repeat(300_000), "c", "d".repeat(65_536));
        InMemoryObject object = new InMemoryObject(String.join("\r\n", lines));

        for (int splitBytes : new int[] {9_999, 65_536, 65_537, 1 << 20}) {
            assertThat(object.readRecords(FORMAT, splitBytes)).isEqualTo(lines);
        }
    }

    @Test
    void rejectsLineOverLimit() {
        byte[] bytes = new byte[LineReader.MAX_LINE_BYTES + 10];
        Arrays.fill(bytes, (byte) 'a');
        bytes[1] = '\n';

        assertThatThrownBy(() -> new InMemoryObject(bytes).readRecords(FORMAT))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining("line 2: the line exceeds the limit of 67108864 bytes");
    }

    @Test
    void namesFileAndPositionOfInvalidUtf8() {
        InMemoryObject object = new InMemoryObject(new byte[] {'a', '\n', 'b', '\n', (byte) 0xE9});

        assertThatThrownBy(() -> object.readRecords(FORMAT))
                .hasMessageStartingWith("s3://bucket/input: line 3: invalid UTF-8");
        assertThatThrownBy(() -> object.readRecords(FORMAT, 2))
                .hasMessageStartingWith("s3://bucket/input: byte offset 4: invalid UTF-8");
    }
}
