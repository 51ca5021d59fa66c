package io.spotline.storage.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A renamed directory stands for a volume that is unmounted. */
class InterruptedListingTest {
    private static final List<String> SAMPLE_NAMES = List.of("first", "second", "third");

    @FunctionalInterface
    private interface CallListener {
        /** Runs before each call of the store; {@code callIndex} starts at 0. */
        void handleCall(int callIndex) throws IOException;
    }

    @TempDir Path directory;
    private Path volume;

    @BeforeEach
    void createSamples() throws IOException {
        volume = directory.resolve("volume");
        for (String name : SAMPLE_NAMES) {
            createSample(name);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"volume/*/*.txt", "volume/*/reads.txt", "volume/*", "volume/**"})
    void matchesAllFilesOrNoneDespiteAnyOutage(String pattern) throws IOException {
        Path hiddenVolume = directory.resolve("hidden");
        int callCount = countCalls(pattern);
        for (int startIndex = 0; startIndex < callCount; startIndex++) {
            for (int endIndex = startIndex + 1; endIndex < callCount + 2; endIndex++) {
                List<Integer> moveIndexes = List.of(startIndex, endIndex);
                assertMatchCountOrRefusal(
                        pattern,
                        callIndex -> {
                            if (moveIndexes.contains(callIndex)) {
                                toggleName(volume, hiddenVolume);
                            }
                        },
                        0,
                        SAMPLE_NAMES.size());
                if (Files.exists(hiddenVolume)) {
                    Files.move(hiddenVolume, volume);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"volume/*/*.txt", "volume/*/reads.txt", "volume/*", "volume/**"})
    void omitsNoDirectoryThatIsRenamedAtAnyTime(String pattern) throws IOException {
        for (int index = 0; index < countCalls(pattern); index++) {
            int renameIndex = index;
            assertMatchCountOrRefusal(
                    pattern,
                    callIndex -> {
                        if (callIndex == renameIndex) {
                            toggleName(volume.resolve("second"), volume.resolve("renamed"));
                        }
                    },
                    SAMPLE_NAMES.size());
        }
    }

    @Test
    void omitsNoLinkWhoseTargetVanishesAtAnyTime() throws IOException {
        Path target = Files.move(volume.resolve("second"), directory.resolve("target"));
        Path hiddenTarget = directory.resolve("hidden");
        Files.createSymbolicLink(volume.resolve("second"), target);
        for (int index = 0; index < countCalls("volume/*/*.txt"); index++) {
            int moveIndex = index;
            assertMatchCountOrRefusal(
                    "volume/*/*.txt",
                    callIndex -> {
                        if (callIndex == moveIndex) {
                            Files.move(target, hiddenTarget);
                        }
                    },
                    SAMPLE_NAMES.size());
            Files.move(hiddenTarget, target);
        }
    }

    /** Runs in a mount namespace of its own, and unmounts its second argument. */
    static final class UnmountingExpander {
        private UnmountingExpander() {}

        public static void main(String[] arguments) throws IOException {
            expandGlob(
                    Path.of(arguments[0]),
                    "volume/**",
                    callIndex -> {
                        if (callIndex == 0) {
                            new ProcessBuilder("umount", arguments[1]).start().onExit().join();
                        }
                    });
        }
    }

    @Test
    void refusesANestedBindMountThatIsUnmountedBeforeItsFilesMatch() throws Exception {
        assumeTrue(
                new ProcessBuilder("unshare", "--map-root-user", "--mount", "true")
                                .start()
                                .waitFor()
                        == 0,
                "needs a mount namespace");
        Path mountPoint = Files.createDirectory(volume.resolve("mounted"));

        Process process =
                new ProcessBuilder(
                                "unshare",
                                "--map-root-user",
                                "--mount",
                                "sh",
                                "-c",
                                "mount --bind \"$0/first\" \"$0/mounted\" && exec \"$@\"",
                                volume.toString(),
                                System.getProperty("java.home") + "/bin/java",
                                "-cp",
                                System.getProperty("java.class.path"),
                                UnmountingExpander.class.getName(),
                                directory.toString(),
                                mountPoint.toString())
                        .redirectErrorStream(true)
                        .start();

        assertThat(process.inputReader().readAllAsString()).contains(mountPoint + " was unmounted");
    }

    @Test
    void acceptsShortLivedDirectoriesAndNewFiles() throws IOException {
        Files.createDirectory(volume.resolve("work"));

        List<ObjectInfo> matches =
                expandGlob(
                        directory,
                        "volume/*/*.txt",
                        callIndex -> {
                            toggleName(volume.resolve("work"), volume.resolve("scratch"));
                            createSample("new" + callIndex);
                        });

        assertThat(matches).hasSizeGreaterThan(SAMPLE_NAMES.size());
    }

    private void assertMatchCountOrRefusal(
            String pattern, CallListener listener, Integer... expectedCounts) throws IOException {
        try {
            assertThat(expandGlob(directory, pattern, listener).size())
                    .isIn(List.of(expectedCounts));
        } catch (IllegalArgumentException e) {
            assertThat(e.getMessage())
                    .containsAnyOf("unmounted, moved or deleted", "dangling link");
        } catch (ObjectNotFoundException e) {
            assertThat(e.getMessage()).contains("reads.txt");
        }
    }

    private int countCalls(String pattern) throws IOException {
        AtomicInteger callCount = new AtomicInteger();
        assertThat(expandGlob(directory, pattern, _ -> callCount.incrementAndGet()))
                .hasSameSizeAs(SAMPLE_NAMES);
        return callCount.get();
    }

    private static List<ObjectInfo> expandGlob(
            Path directory, String pattern, CallListener listener) throws IOException {
        AtomicInteger callCount = new AtomicInteger();
        try (ObjectStore store = ObjectStores.createDefault()) {
            InvocationHandler handler =
                    (_, method, arguments) -> {
                        if (method.getName().startsWith("list")
                                || String.valueOf(arguments[0]).endsWith(".txt")) {
                            listener.handleCall(callCount.getAndIncrement());
                        }
                        return method.invoke(store, arguments);
                    };
            Object proxy =
                    Proxy.newProxyInstance(
                            ObjectStore.class.getClassLoader(),
                            new Class<?>[] {ObjectStore.class},
                            handler);
            return Globs.expandGlob(
                    (ObjectStore) proxy, StorageUris.resolveGlob(pattern, directory));
        }
    }

    private void createSample(String name) throws IOException {
        Files.writeString(
                Files.createDirectories(volume.resolve(name)).resolve("reads.txt"), "read");
    }

    private static void toggleName(Path first, Path second) throws IOException {
        if (Files.exists(first)) {
            Files.move(first, second);
        } else {
            Files.move(second, first);
        }
    }
}
