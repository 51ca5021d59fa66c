package io.spotline.examples.nightly;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.MalformedRecordException;
import io.spotline.examples.nightly.Trimming.Read;
import io.spotline.genomics.FastqRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrimmingTest {
    private static final String TITLE = "A:1:F:2:1101:30:40 2:N:0:ACGT";

    @Test
    void removesTheAdapterAndTheLowQualityTailAndMasksBases() {
        String bases = "C".repeat(60) + "AGATCGGAAGAGC";
        String qualities = "#" + "F".repeat(56) + ",,," + "F".repeat(13);

        Read read = trimRead(TITLE, bases, qualities).getFirst();

        assertThat(read.pair()).isEqualTo(7L << 52 | 2L << 48 | 1101L << 32 | 30 << 16 | 40);
        assertThat(read.isSecondMate()).isTrue();
        assertThat((int) read.quality()).isEqualTo(2 + 56 * 37);
        assertThat(read.bases())
                .isEqualTo(Bases.packLetters(("N" + "C".repeat(56)).getBytes(US_ASCII), 57));
    }

    @Test
    void dropsFilteredShortAndUncertainReads() {
        assertThat(trimRead(TITLE.replace(":N:", ":Y:"), "C".repeat(50), "F".repeat(50))).isEmpty();
        assertThat(trimRead(TITLE, "C".repeat(49), "F".repeat(49))).isEmpty();
        assertThat(trimRead(TITLE, "NN" + "C".repeat(48), "FF#" + "F".repeat(47))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "SRR1.1",
                "A:1:F:2:1101:30:40",
                "A:1:F:2:1101::40 1:N:0:A",
                "A:1:F:2:1101:30:40 3:N:0:A"
            })
    void rejectsAMalformedTitle(String title) {
        assertThatThrownBy(() -> trimRead(title, "C".repeat(50), "F".repeat(50)))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining("'" + title + "' does not match");
    }

    @Test
    void rejectsValuesThatExceedTheirFields() {
        assertThatThrownBy(
                        () ->
                                trimRead(
                                        TITLE.replace(":30:", ":65536:"),
                                        "C".repeat(50),
                                        "F".repeat(50)))
                .hasMessage("x must be 0 to 65535: 65536");
        assertThatThrownBy(() -> trimRead(TITLE, "C".repeat(151), "F".repeat(151)))
                .hasMessageContaining("has 151 bases");
    }

    private static List<Read> trimRead(String title, String bases, String qualities) {
        List<Read> reads = new ArrayList<>();
        FastqRecord record =
                new FastqRecord(
                        title.getBytes(US_ASCII),
                        bases.getBytes(US_ASCII),
                        qualities.getBytes(US_ASCII));
        new Trimming("S007_L002_R2_00001.fastq").apply(record, reads::add);
        return reads;
    }
}
