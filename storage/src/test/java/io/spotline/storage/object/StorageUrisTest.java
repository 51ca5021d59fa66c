package io.spotline.storage.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.s3.S3Uploader;
import java.nio.file.Path;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class StorageUrisTest {
    private static final Path WORKING_DIRECTORY = Path.of("/home/run [1]");

    @Test
    void resolvesPathsWithoutEncodingThem() {
        assertThat(StorageUris.resolveUri("./a b/100%/", WORKING_DIRECTORY))
                .isEqualTo("file:///home/run [1]/a b/100%");
        assertThat(StorageUris.resolveUri("file:///a%20b", WORKING_DIRECTORY))
                .isEqualTo("file:///a%20b");
        assertThat(StorageUris.resolveUri("s3://b/k #1/", WORKING_DIRECTORY))
                .isEqualTo("s3://b/k #1");
    }

    @Test
    void escapesWildcardsOfTheWorkingDirectoryOnly() {
        assertThat(StorageUris.resolveGlob("in/*.gz", WORKING_DIRECTORY))
                .isEqualTo("file:///home/run \\[1\\]/in/*.gz");
    }

    @Test
    void rejectsUnsupportedUris() {
        for (String text : new String[] {"", "gs://b/k", "s3://", "s3:///k", "file://relative"}) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> StorageUris.resolveUri(text, WORKING_DIRECTORY));
        }
    }

    @Test
    void sortsSupplementaryCharactersLikeUtf8() {
        String left = Character.toString(0xFF21);
        String right = Character.toString(0x1F9EC);
        assertThat(Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8)))
                .isNegative();
        assertThat(StorageUris.NAME_ORDER.compare(left, right)).isNegative();
    }

    @Test
    void namesPartsInPartitionOrderAndInsideTheOutput() {
        assertThat(OutputLayout.getFinalPath("counts", ".tsv", 7, 100_000))
                .isEqualTo("counts/part-00007.tsv");
        assertThat(OutputLayout.getFinalPath("counts", "", 7, 100_001))
                .isEqualTo("counts/part-000007");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> OutputLayout.getFinalPath("../counts", "", 0, 1));
    }

    @Property
    void escapedTextMatchesItself(@ForAll String name) {
        String text = name + "{a,b}[c]*?\\";
        String glob = GlobPattern.expandBraces(StorageUris.escapeGlob(text)).getFirst();
        assertThat(GlobPattern.compileGlob(glob).literalPrefix()).isEqualTo(text);
    }

    @Property
    void partSizeStaysWithinS3Limits(@ForAll @LongRange(min = 1, max = 5L << 40) long length) {
        long partBytes = S3Uploader.computePartBytes(length, 1);
        assertThat(partBytes).isBetween(5L << 20, 5L << 30);
        assertThat(Math.ceilDiv(length, partBytes)).isLessThanOrEqualTo(10_000);
    }
}
