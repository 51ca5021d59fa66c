package io.spotline.worker.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
            throws InterruptedException {
        MountCalls calls = new MountCalls(answersLookups ? Runnable::run : _ -> {});
        CompletableFuture<MountCalls.Call> call = new CompletableFuture<>();
        // The CPU time of an ended thread stays constant, as that of a blocked one does.
        Thread.ofPlatform()
                .start(() -> call.complete(calls.beginCall(uri, MountCalls.UNKNOWN_BYTE_COUNT)))
                .join();
        if (hasReturned) {
            call.join().close();
        }

        Optional<IOException> failure =
                IntStream.range(0, seconds / 5)
                        .mapToObj(_ -> calls.checkProgress(Duration.ofSeconds(5)))
                        .filter(Objects::nonNull)
                        .findFirst();

        assertThat(failure.map(IOException::getMessage).orElse(""))
                .matches(isBlocked ? ".*file:///input/a.*check the mount.*" : "");
    }
}
