package io.spotline.coordinator.publication;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.FileOrder;
import io.spotline.protocol.message.FileReply;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WorkerTransfersTest {
    private static final byte[] CONTENT = new byte[1 << 20];
    private static final String DIGEST = HexFormat.of().toHexDigits(Crc32c.computeCrc(CONTENT));

    private final FileWorkers workers = new FileWorkers(Duration.ofMillis(50));
    private final ObjectStore store = ObjectStores.createDefault();
    private final WorkerTransfers transfers =
            new WorkerTransfers(
                    workers,
                    store,
                    JobDefinition.newBuilder().setOutputUri("s3://bucket/output").build());
    private Path file;
    private ObjectInfo object;

    private final class Worker implements ControlConnection<LeaderMessage> {
        final List<FileOrder> orders = new ArrayList<>();
        final Consumer<Worker> behavior;

        Worker(Consumer<Worker> behavior) {
            this.behavior = behavior;
            workers.addWorker(this);
        }

        @Override
        public void sendMessage(LeaderMessage message) {
            orders.add(message.getFileOrder());
            behavior.accept(this);
        }

        void sendReply(FileReply.Builder reply) {
            workers.handleReply(this, reply.setOrderId(orders.getLast().getOrderId()).build());
        }

        @Override
        public void close() {
            workers.removeWorker(this);
        }

        @Override
        public String getRemoteAddress() {
            return "worker";
        }
    }

    private Worker addWorker(FileReply.Builder reply) {
        return new Worker(worker -> worker.sendReply(reply));
    }

    @BeforeEach
    void writeFile(@TempDir Path directory) throws IOException {
        file = Files.write(directory.resolve("file"), CONTENT);
        object = store.headObject(StorageUris.formatFileUri(file));
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void leaderReadsNoFileThatAWorkerConfirmsAfterALossAndATimeout() throws IOException {
        var _ = new Worker(Worker::close);
        Worker silentWorker = new Worker(_ -> {});
        Worker worker = addWorker(FileReply.newBuilder().setHasDigest(true));
        Files.delete(file);

        assertThat(transfers.hasDigest(object, DIGEST)).isTrue();
        assertThat(transfers.hasDigest(object, DIGEST)).isTrue();

        assertThat(silentWorker.orders).hasSize(1);
        assertThat(worker.orders)
                .hasSize(2)
                .allMatch(
                        order ->
                                order.getEtag().equals(object.etag())
                                        && order.getExpectedDigest().equals(DIGEST));
    }

    @Test
    void leaderDecidesIfAWorkerFindsDamage() throws IOException {
        addWorker(FileReply.newBuilder().setHasDigest(false));

        assertThat(transfers.hasDigest(object, DIGEST)).isTrue();
        assertThat(transfers.hasDigest(object, "00000000")).isFalse();
    }

    @Test
    void leaderDecidesIfEveryWorkerFails() throws IOException {
        addWorker(FileReply.newBuilder().setError("the volume is not mounted"));

        assertThat(transfers.hasDigest(object, DIGEST)).isTrue();
        assertThat(transfers.hasDigest(object, "00000000")).isFalse();
    }

    @Test
    void leaderCopiesAFileThatAWorkerHasWrittenToAnotherStore() throws IOException {
        Worker worker =
                addWorker(
                        FileReply.newBuilder()
                                .setIsCreated(true)
                                .setCopyEtag("1")
                                .setCopyDigest(DIGEST));

        assertThat(transfers.copyObject(object, object.uri() + "-copy").validatedCopy()).isNull();

        assertThat(worker.orders).hasSize(1);
        assertThat(file.resolveSibling("file-copy")).hasSameBinaryContentAs(file);
    }
}
