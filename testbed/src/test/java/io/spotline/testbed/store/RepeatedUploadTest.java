package io.spotline.testbed.store;

import static io.spotline.testbed.store.FaultRule.createRule;
import static io.spotline.testbed.store.StoreFixtures.TIMEOUT;
import static io.spotline.testbed.store.StoreFixtures.generateBytes;
import static io.spotline.testbed.store.StoreFixtures.writeAttempts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.output.DirectoryUploader;
import io.spotline.storage.output.OutputConflictException;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.output.OutputReader;
import io.spotline.testbed.store.FaultRule.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A repeated upload of an output replaces a changed checksum file atomically. */
class RepeatedUploadTest extends StoreServerFixture {
    private static final byte[] FIRST_CONTENT = {1};

    private String checksumPath;
    private String checksumUri;

    @BeforeEach
    void uploadFirstVersion() throws IOException {
        new OutputPublisher(store).publishOutput(writeAttempts(store, "s3://data/out", 1));
        OutputReader reader = new OutputReader(store);
        reader.downloadOutput("s3://data/out", directory.resolve("local"));
        checksumPath = reader.readManifest("s3://data/out").files().getFirst().path() + ".md5";
        checksumUri = "s3://data/copy/" + checksumPath;
        uploadOutput(store, FIRST_CONTENT);
    }

    @Test
    void keepsTheExistingVersionIfThePutFails() throws Exception {
        faults.addRule(createRule("PUT", "md5", Action.SLOW_DOWN).withCount(Integer.MAX_VALUE));

        try (ObjectStore client = createStoreWithTimeouts(TIMEOUT, Duration.ofSeconds(1))) {
            assertThatThrownBy(() -> uploadOutput(client, generateBytes(100)))
                    .isInstanceOf(StoreUnavailableException.class);
        }

        assertThat(store.readBytes(checksumUri)).isEqualTo(FIRST_CONTENT);
    }

    @ParameterizedTest
    @CsvSource({"100, PUT, 0", "6000000, POST, 1"})
    void replacesTheExistingVersionDespiteALostReply(int length, String method, int skipCount)
            throws Exception {
        byte[] expected = generateBytes(length);
        faults.addRule(createRule(method, "md5", Action.DROP_REPLY).withSkip(skipCount));

        uploadOutput(store, expected);

        assertThat(Arrays.mismatch(store.readBytes(checksumUri), expected)).isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({"100, PUT, 0", "6000000, POST, 1"})
    void keepsAConcurrentlyWrittenVersion(int length, String method, int skipCount)
            throws Exception {
        byte[] expected = {2, 3};
        faults.addRule(createRule(method, "md5", Action.HOLD_BEFORE).withSkip(skipCount));
        var upload = new FutureTask<>(() -> uploadOutput(store, generateBytes(length)));
        Thread.startVirtualThread(upload);
        faults.awaitHeldRequest(TIMEOUT);

        store.putBytes(checksumUri, expected);
        faults.releaseAllRequests();

        assertThatThrownBy(upload::get).hasCauseInstanceOf(OutputConflictException.class);
        assertThat(store.readBytes(checksumUri)).isEqualTo(expected);
    }

    @Test
    void succeedsIfAnEqualUploadReplacesTheVersionThatItCompares() throws Exception {
        byte[] expected = {2};
        faults.addRule(createRule("GET", "md5", Action.HOLD_BEFORE));
        var upload = new FutureTask<>(() -> uploadOutput(store, expected));
        Thread.startVirtualThread(upload);
        faults.awaitHeldRequest(TIMEOUT);

        DirectoryUploader.uploadDirectory(
                store, directory.resolve("local"), "s3://data/copy", _ -> {});
        faults.releaseAllRequests();

        assertThat(upload.get()).isNotEmpty();
        assertThat(store.readBytes(checksumUri)).isEqualTo(expected);
    }

    private List<ObjectInfo> uploadOutput(ObjectStore client, byte[] checksumContent)
            throws IOException {
        Files.write(directory.resolve("local").resolve(checksumPath), checksumContent);
        return DirectoryUploader.uploadDirectory(
                client, directory.resolve("local"), "s3://data/copy", _ -> {});
    }
}
