package io.spotline.worker;

import static io.spotline.protocol.message.TransferKind.TRANSFER_KIND_RESTORE;
import static io.spotline.protocol.message.TransferKind.TRANSFER_KIND_UPLOAD;
import static io.spotline.protocol.message.TransferOutcome.TRANSFER_OUTCOME_FAILED;
import static io.spotline.protocol.message.TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID;
import static io.spotline.protocol.message.TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED;
import static io.spotline.protocol.message.WorkerEvent.EventCase.CORRUPT_PARTITION;
import static io.spotline.testsupport.Conditions.waitUntil;
import static io.spotline.testsupport.FileFaults.flipBit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.ObjectFault;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.StoreIdentity;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.storage.object.StorageUris;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

class TransferTest extends TestCluster {
    // The file takes several chunks.
    private static final List<String> LINES = generateLines(1, 60_000);

    private Node source;
    private Node target;
    private PartitionInfo partition;

    @BeforeEach
    void createPartition() throws Exception {
        source = startNode();
        target = startNode();
        partition = runSourceTask(source, 0, LINES);
    }

    private TransferFinished uploadPartition() throws Exception {
        return runTransfer(source, createTransfer(TRANSFER_KIND_UPLOAD, partition));
    }

    private TransferOutcome restorePartition(long objectId) throws Exception {
        return runTransfer(
                        target,
                        createTransfer(TRANSFER_KIND_RESTORE, partition).setObjectId(objectId))
                .getOutcome();
    }

    private Path getCheckpointFile(long objectId) {
        return directory.resolve("checkpoints/0/0-" + Identifiers.formatId(objectId));
    }

    @Test
    void savesNoCheckpointInAnUnmountedOrForeignStore() throws Exception {
        Path descriptor = directory.resolve("descriptor");
        source.session()
                .sendMessage(
                        LeaderMessage.newBuilder()
                                .setStoreIdentity(
                                        StoreIdentity.newBuilder()
                                                .setUri(StorageUris.formatFileUri(descriptor))
                                                .setContent(ByteString.copyFromUtf8("own"))));
        assertThat(uploadPartition().getOutcome()).isEqualTo(TRANSFER_OUTCOME_FAILED);
        Files.writeString(descriptor, "other");
        assertThat(uploadPartition().getOutcome()).isEqualTo(TRANSFER_OUTCOME_FAILED);
        assertThat(directory.resolve("checkpoints")).doesNotExist();

        Files.writeString(descriptor, "own");
        assertThat(uploadPartition().getOutcome()).isEqualTo(TRANSFER_OUTCOME_SUCCEEDED);
    }

    @Test
    void copiesWholeFile() throws Exception {
        TransferFinished copy = copyPartition(partition, source, target);
        assertThat(copy.getOutcome()).isEqualTo(TRANSFER_OUTCOME_SUCCEEDED);

        assertThat(copy.getPartition())
                .isEqualTo(partition.toBuilder().clearSpilledBytes().build());
        assertThat(target.getPartitionFile()).hasSameBinaryContentAs(source.getPartitionFile());
    }

    @Test
    void copyOfCorruptFileMakesTheSourceDropIt() throws Exception {
        flipBit(source.getPartitionFile());
        assertThat(copyPartition(partition, source, target).getOutcome())
                .isEqualTo(TRANSFER_OUTCOME_SOURCE_INVALID);
        source.session().awaitEvent(CORRUPT_PARTITION);
        assertThat(copyPartition(partition, source, target).getOutcome())
                .isEqualTo(TRANSFER_OUTCOME_SOURCE_INVALID);
        assertThat(target.listFiles(".partition")).isEmpty();
    }

    @Test
    void copyFailsForDeadSourceAndForExceededBudget() throws Exception {
        Node smallTarget = startNode(config -> config.setDiskBudgetBytes(1000));
        assertThat(copyPartition(partition, source, smallTarget).getOutcome())
                .isEqualTo(TRANSFER_OUTCOME_FAILED);
        source.worker().close();
        assertThat(copyPartition(partition, source, target).getOutcome())
                .isEqualTo(TRANSFER_OUTCOME_FAILED);
        assertThat(target.listFiles(".partition")).isEmpty();
        waitUntil(() -> smallTarget.listFiles(".partition").isEmpty(), () -> "a file is left");
    }

    @Test
    void reportsThatARestoreExceedsTheDiskBudget() throws Exception {
        long objectId = uploadPartition().getTransferId();
        Node smallTarget = startNode(config -> config.setDiskBudgetBytes(1000));

        TransferFinished result =
                runTransfer(
                        smallTarget,
                        createTransfer(TRANSFER_KIND_RESTORE, partition).setObjectId(objectId));

        assertThat(result.getOutcome()).isEqualTo(TRANSFER_OUTCOME_FAILED);
        assertThat(result.getExceedsDiskBudget()).isTrue();
    }

    @Test
    void restoresUploadedPartitionForReaders() throws Exception {
        TransferFinished upload = uploadPartition();
        assertThat(upload.getPartition().getObjectId()).isEqualTo(upload.getTransferId());
        source.worker().close();

        assertThat(restorePartition(upload.getTransferId())).isEqualTo(TRANSFER_OUTCOME_SUCCEEDED);
        sendTable(target, List.of(partition), target.getPeer());
        leaseTask(target, createSinkTask(1, 0, 1));
        assertSameLines(awaitSinkLines(target), LINES);
    }

    @Test
    void rejectsCorruptAndAbsentCheckpointObjects() throws Exception {
        long objectId = uploadPartition().getTransferId();
        flipBit(getCheckpointFile(objectId));
        assertThat(restorePartition(objectId)).isEqualTo(TRANSFER_OUTCOME_SOURCE_INVALID);
        Files.write(getCheckpointFile(objectId), new byte[0]);
        assertThat(restorePartition(objectId)).isEqualTo(TRANSFER_OUTCOME_SOURCE_INVALID);
        Files.delete(getCheckpointFile(objectId));
        assertThat(restorePartition(objectId)).isEqualTo(TRANSFER_OUTCOME_SOURCE_INVALID);
        assertThat(target.listFiles(".partition")).isEmpty();
    }

    @Test
    void reportsAnObjectAsUnreadableOnlyWhileTheStoreDeliversOthers() throws Exception {
        long objectId = uploadPartition().getTransferId();
        Files.delete(getCheckpointFile(objectId));
        Files.createSymbolicLink(getCheckpointFile(objectId), getCheckpointFile(objectId));

        TransferFinished result =
                runTransfer(
                        target,
                        createTransfer(TRANSFER_KIND_RESTORE, partition).setObjectId(objectId));
        assertThat(result.getOutcome()).isEqualTo(TRANSFER_OUTCOME_FAILED);
        assertThat(result.getErrorMessage()).contains(getCheckpointFile(objectId).toString());
        assertThat(result.getObjectFault()).isEqualTo(ObjectFault.OBJECT_FAULT_INTERNAL_ERROR);

        Files.delete(getJarFile());
        result =
                runTransfer(
                        target,
                        createTransfer(TRANSFER_KIND_RESTORE, partition).setObjectId(objectId));
        assertThat(result.getObjectFault()).isEqualTo(ObjectFault.OBJECT_FAULT_NONE);
    }

    /** The jar is a local file, so it is readable in each case. */
    @ParameterizedTest
    @CsvSource({
        "403, OBJECT_FAULT_REFUSED",
        "500, OBJECT_FAULT_INTERNAL_ERROR",
        "503, OBJECT_FAULT_NONE"
    })
    @RestoreSystemProperties
    void classifiesAFailedRestoreByItsHttpStatus(int statusCode, ObjectFault expectedFault)
            throws Exception {
        HttpServer mock =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        mock.createContext(
                "/",
                exchange -> {
                    exchange.sendResponseHeaders(statusCode, -1);
                    exchange.close();
                });
        System.setProperty("aws.endpointUrlS3", "http://127.0.0.1:" + mock.getAddress().getPort());
        System.setProperty("aws.region", "us-east-1");
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        mock.start();
        try {
            TransferFinished result =
                    runTransfer(
                            target,
                            createTransfer(TRANSFER_KIND_RESTORE, partition)
                                    .setObjectUri("s3://bucket/checkpoint"));

            assertThat(result.getOutcome()).isEqualTo(TRANSFER_OUTCOME_FAILED);
            assertThat(result.getErrorMessage()).contains("Status Code: " + statusCode);
            assertThat(result.getObjectFault()).isEqualTo(expectedFault);
        } finally {
            mock.stop(0);
        }
    }

    @Test
    void neverUploadsCorruptFile() throws Exception {
        flipBit(source.getPartitionFile());
        TransferFinished upload = uploadPartition();
        assertThat(upload.getOutcome()).isEqualTo(TRANSFER_OUTCOME_SOURCE_INVALID);
        assertThat(getCheckpointFile(upload.getTransferId())).doesNotExist();
        source.session().awaitEvent(CORRUPT_PARTITION);
    }
}
