package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.TsvOptions;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TsvCommentsTest {
    private static final TsvOptions OPTIONS = TsvOptions.DEFAULT.withCommentPrefix("##");
    private static final String ROWS = "a\t1\n##b\t2\n#c\t3\n##";

    record Row(String name, int count) {}

    @ParameterizedTest
    @ValueSource(ints = {16, 21, 1000})
    void skipsCommentsAroundTheHeaderAtAnySplitSize(int splitBytes) throws IOException {
        assertThat(
                        createObject("\uFEFF##version 2\nname\tcount\n" + ROWS)
                                .readRecords(
                                        TsvFormat.createHeaderFormat(Row.class, OPTIONS),
                                        splitBytes))
                .isEqualTo(
                        createObject("##\n" + ROWS)
                                .readRecords(new TsvFormat<>(Row.class, OPTIONS), splitBytes))
                .containsExactly(new Row("a", 1), new Row("#c", 3));
    }

    @Test
    void rejectsHeaderThatALaterSplitWouldTakeForARow() {
        assertThatThrownBy(
                        () ->
                                createObject("##version 2\nname\tcount\n" + ROWS)
                                        .readRecords(
                                                TsvFormat.createHeaderFormat(Row.class, OPTIONS),
                                                8))
                .hasMessageContaining("exceed the first split");
    }

    @Test
    void namesTheOptionForACommentThatIsNoRow() {
        assertThatThrownBy(
                        () ->
                                createObject("##gtf\n" + ROWS)
                                        .readRecords(
                                                new TsvFormat<>(Row.class, TsvOptions.DEFAULT)))
                .hasMessageContaining("withCommentPrefix");
    }

    private static InMemoryObject createObject(String text) {
        return new InMemoryObject(text.getBytes(UTF_8));
    }
}
