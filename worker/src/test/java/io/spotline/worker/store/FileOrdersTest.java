package io.spotline.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.spotline.protocol.message.FileOrder;
import io.spotline.protocol.message.FileReply;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.StorageUris;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileOrdersTest {
    private static final byte[] CONTENT = {1, 2, 3};
    private static final String DIGEST = HexFormat.of().toHexDigits(Crc32c.computeCrc(CONTENT));

    private final WorkerLoop loop = new WorkerLoop(new EmbeddedChannel().eventLoop(), _ -> {});
    private final StoreClient client = new StoreClient(loop, _ -> {});
    private final FileOrder.Builder order = FileOrder.newBuilder();
    private Path file;

    @BeforeEach
    void writeFile(@TempDir Path directory) throws IOException {
        file = Files.write(directory.resolve("file"), CONTENT);
        ObjectInfo object =
                client.callOnce(store -> store.headObject(StorageUris.formatFileUri(file)));
        order.setUri(object.uri()).setLength(object.length()).setEtag(object.etag());
    }

    @AfterEach
    void closeClient() {
        loop.close();
        client.close();
    }

    private FileReply runOrder() {
        return FileOrders.runOrder(client, order.build());
    }

    @Test
    void confirmsOnlyTheDigestOfTheOrderedVersion() throws IOException {
        order.setExpectedDigest("00000000");
        assertThat(runOrder().getHasDigest()).isFalse();
        order.setExpectedDigest(DIGEST);
        assertThat(runOrder().getHasDigest()).isTrue();

        Files.write(file, new byte[] {1, 2, 3, 4});

        assertThat(runOrder().hasError()).isTrue();
    }

    @Test
    void copiesNothingToAnOutputWithoutItsMarker() {
        Path copy = file.resolveSibling("copy");
        order.setCopyUri(StorageUris.formatFileUri(copy))
                .setMarkedOutputUri(StorageUris.formatFileUri(file.resolveSibling("output")));
        assertThat(runOrder().getError()).contains("marker");
        assertThat(copy).doesNotExist();

        order.clearMarkedOutputUri();

        assertThat(runOrder().getIsCreated()).isTrue();
        assertThat(copy).hasBinaryContent(CONTENT);
    }
}
