package io.spotline.testbed.store;

import static io.spotline.testbed.store.FaultRule.createRule;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.storage.output.DirectoryUploader;
import io.spotline.testbed.store.FaultRule.Action;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ParallelUploadTest extends StoreServerFixture {
    @Test
    void looksForTheManifestsOfSeveralDirectoriesConcurrently() throws Exception {
        Path source = directory.resolve("local");
        for (String name : List.of("sample1", "sample2")) {
            Files.writeString(Files.createDirectories(source.resolve(name)).resolve("rows"), name);
        }
        faults.addRule(
                createRule("*", "sample./_manifest", Action.HOLD_BEFORE)
                        .withCount(Integer.MAX_VALUE));
        var upload =
                new FutureTask<>(
                        () ->
                                DirectoryUploader.uploadDirectory(
                                        store, source, "s3://data/copy", _ -> {}));
        Thread.startVirtualThread(upload);

        waitUntil(
                "the requests for both manifests are held",
                () ->
                        faults.listHeldRequests().stream().map(HeldRequest::key).distinct().count()
                                == 2);
        faults.clearRules();
        faults.releaseAllRequests();

        assertThat(upload.get()).hasSize(2);
    }
}
