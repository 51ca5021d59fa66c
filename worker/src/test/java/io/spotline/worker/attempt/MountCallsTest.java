package io.spotline.worker.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MountCallsTest {
    @ParameterizedTest
    @CsvSource({
        "file:///input/a, false, false, 30, true",
        "file:///input/a, true, false, 3000, false",
        "file:///input/a, true, false, 4000, true",
        "file:///input/a, false, true, 4000, false",
        "s3://input/a, false, false, 4000, false"
    })
    void failsAPendingCallEarlyOnlyIfItsVolumeAnswersNoLookup(
            String uri, boolean answersLookups, boolean hasReturned, int seconds, boolean isBlocked)
            throws Exception {
        MountCalls calls = new MountCalls(answersLookups ? Runnable::run : _ -> {});
        MountCalls.Call call = beginBlockedCall(calls, uri);
        if (hasReturned) {
            call.close();
        }

        assertThat(findFailureMessage(calls, seconds))
                .matches(isBlocked ? ".*file:///input/a.*check the mount.*" : "");
    }

    @ParameterizedTest
    @CsvSource({
        "file share, file share/a, true",
        "file share, link/a, true",
        "file share, file share 2/a, false",
        "other, link/a, false"
    })
    void failsAPendingCallEarlyIfItsMountHasBeenReplaced(
            String mountName, String fileName, boolean isBlocked, @TempDir Path directory)
            throws Exception {
        Files.createSymbolicLink(
                directory.resolve("link"), Files.createDirectory(directory.resolve("file share")));
        String mountPoint = directory.toRealPath().resolve(mountName).toString();
        String mountFields =
                " 1 0:50 / " + mountPoint.replace(" ", "\\040") + " rw - nfs host:/ rw\n";
        Path mountInfoFile = Files.writeString(directory.resolve("mountinfo"), 70 + mountFields);
        MountCalls calls = new MountCalls(Runnable::run, mountInfoFile);
        var _ = beginBlockedCall(calls, StorageUris.formatFileUri(directory.resolve(fileName)));
        assertThat(findFailureMessage(calls, 60)).isEmpty();

        Files.writeString(mountInfoFile, 71 + mountFields);

        assertThat(findFailureMessage(calls, 30)).matches(isBlocked ? ".*check the mount.*" : "");
    }

    /** The CPU time of an ended thread stays constant, as that of a blocked one does. */
    private static MountCalls.Call beginBlockedCall(MountCalls calls, String uri) throws Exception {
        FutureTask<MountCalls.Call> call =
                new FutureTask<>(() -> calls.beginCall(uri, MountCalls.UNKNOWN_BYTE_COUNT));
        Thread.ofPlatform().start(call).join();
        return call.get();
    }

    /** Returns "" if no call fails within {@code seconds}. */
    private static String findFailureMessage(MountCalls calls, int seconds) {
        return IntStream.range(0, seconds / 5)
                .mapToObj(_ -> calls.checkProgress(Duration.ofSeconds(5)))
                .filter(Objects::nonNull)
                .findFirst()
                .map(IOException::getMessage)
                .orElse("");
    }
}
