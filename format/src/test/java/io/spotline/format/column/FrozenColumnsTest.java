package io.spotline.format.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.format.codec.Bytes;
import io.spotline.format.partition.BlockReader;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Checkpoints and cache entries outlive a release. The resource has blocks of {@link RandomRows}
 * that release 0.5.0 wrote, with every layout and encoding of a column. Never regenerate it.
 */
class FrozenColumnsTest {
    @Test
    void decodesTheBlocksOfTheFirstReleaseWithColumns() throws IOException {
        byte[] blocks;
        try (InputStream input = getClass().getResourceAsStream("columns-0.5.0.blocks")) {
            blocks = input.readAllBytes();
        }
        CRC32C checksum = new CRC32C();

        for (BlockReader reader = new BlockReader(MemorySegment.ofArray(blocks));
                reader.hasBlock(); ) {
            int length = reader.getRawLength();
            byte[] rows = new byte[length + Bytes.PADDING_BYTES];
            reader.readBlock(rows, 0);
            checksum.update(rows, 0, length);
        }

        assertThat(checksum.getValue()).isEqualTo(1168622879L);
    }
}
