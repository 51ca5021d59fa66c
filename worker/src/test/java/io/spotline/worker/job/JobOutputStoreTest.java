package io.spotline.worker.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobDefinition;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.StorageUris;
import io.spotline.worker.store.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobOutputStoreTest {
    @Test
    @SuppressWarnings("NullAway") // Only a failed call uses the loop and the event sink.
    void partsBesideAPublishedOutputAreAsPrivateAsIt(@TempDir Path directory) throws IOException {
        Path output = Files.createDirectory(directory.resolve("output"));
        Files.setPosixFilePermissions(output, PosixFilePermissions.fromString("rwx------"));
        Files.createFile(output.resolve(OutputLayout.MANIFEST_NAME));
        JobDefinition job =
                JobDefinition.newBuilder()
                        .setJobId(1)
                        .setOutputUri(StorageUris.formatFileUri(output))
                        .build();

        try (StoreClient client = new StoreClient(null, null)) {
            JobOutputStore outputs = new JobOutputStore(client, job, /* hasMarker= */ true);
            String attemptsUri = outputs.getAttemptsUri();
            outputs.callOnce(store -> store.putBytes(attemptsUri + "/rows/part", new byte[1]));

            assertThat(Files.getPosixFilePermissions(StorageUris.getPath(attemptsUri)))
                    .isEqualTo(Files.getPosixFilePermissions(output));
        }
    }
}
