package io.spotline.testbed.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.storage.output.DirectoryUploader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexUploadTest extends StoreServerFixture {
    @ParameterizedTest
    @CsvSource({
        "a.bam, a.bam.bai, 0, true",
        "a.bam, a.bai, 999, true",
        "a.vcf.gz, a.vcf.gz.tbi, -5000, true",
        "a.bam, a.bam.bai, 1000, false"
    })
    void uploadsOnlyACurrentIndexAfterItsFile(
            String dataName, String indexName, long indexAgeMillis, boolean isIndexLast)
            throws IOException {
        Path source = Files.createDirectory(directory.resolve("local"));
        Instant dataTime = Instant.parse("2026-01-01T00:00:00Z");
        Files.setLastModifiedTime(
                Files.writeString(source.resolve(dataName), "data"), FileTime.from(dataTime));
        Files.setLastModifiedTime(
                Files.writeString(source.resolve(indexName), "index"),
                FileTime.from(dataTime.minusMillis(indexAgeMillis)));
        var indexUpload = new CompletableFuture<Boolean>();
        var isIndexFirst = new AtomicBoolean();

        // The callback prolongs the transfer of the data file, so that a concurrent index passes
        // it.
        DirectoryUploader.uploadDirectory(
                store,
                source,
                "s3://data/copy",
                file -> {
                    if (file.uri().endsWith(indexName)) {
                        indexUpload.complete(true);
                    } else {
                        isIndexFirst.set(
                                indexUpload
                                        .copy()
                                        .completeOnTimeout(
                                                false, isIndexLast ? 500 : 60_000, MILLISECONDS)
                                        .join());
                    }
                });

        assertThat(indexUpload).isCompleted();
        assertThat(isIndexFirst.get()).isNotEqualTo(isIndexLast);
    }
}
