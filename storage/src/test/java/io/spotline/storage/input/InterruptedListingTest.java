package io.spotline.storage.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A renamed directory stands for a volume that is unmounted briefly. */
class InterruptedListingTest {
    @TempDir Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"volume/*/*.txt", "volume/*/reads.txt", "volume/*"})
    void refusesAGlobWhoseVolumeIsAbsentForSomeOfItsDirectories(String pattern) throws IOException {
        for (String name : new String[] {"first", "second", "third"}) {
            Path sample = Files.createDirectories(directory.resolve("volume/" + name));
            Files.writeString(sample.resolve("reads.txt"), "read");
        }
        String glob = StorageUris.resolveGlob(pattern, directory);

        try (ObjectStore store = ObjectStores.createDefault()) {
            assertThat(Globs.expandGlob(store, glob)).hasSize(3);
            assertThatThrownBy(() -> Globs.expandGlob(hideVolumeForSecondSample(store), glob))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining("unmounted, moved or deleted");
        }
    }

    @Test
    void refusesALinkWhoseTargetVanishesAfterTheListingOfItsParent() throws IOException {
        Path target = Files.createDirectory(directory.resolve("target"));
        Files.createSymbolicLink(
                Files.createDirectory(directory.resolve("in")).resolve("second"), target);

        assertThatThrownBy(() -> expandGlobAndRename(target)).hasMessageContaining("dangling link");
    }

    @Test
    @ExpectedToFail("A listed directory that is absent counts as deleted")
    void refusesADirectoryThatIsRenamedAfterTheListingOfItsParent() throws IOException {
        Path sample = Files.createDirectories(directory.resolve("in/second"));

        assertThatThrownBy(() -> expandGlobAndRename(sample)).hasMessageContaining("moved");
    }

    /** Renames {@code sample} while the glob lists an earlier directory. */
    private void expandGlobAndRename(Path sample) throws IOException {
        Files.writeString(sample.resolve("reads.txt"), "read");
        Files.writeString(
                Files.createDirectory(directory.resolve("in/first")).resolve("reads.txt"), "read");
        try (ObjectStore store = ObjectStores.createDefault()) {
            InvocationHandler renameSample =
                    (_, method, arguments) -> {
                        if (String.valueOf(arguments[0]).contains("/first/")
                                && Files.exists(sample)) {
                            Files.move(sample, sample.resolveSibling("renamed"));
                        }
                        return method.invoke(store, arguments);
                    };
            Globs.expandGlob(
                    createProxy(renameSample), StorageUris.resolveGlob("in/*/*.txt", directory));
        }
    }

    private ObjectStore createProxy(InvocationHandler handler) {
        return (ObjectStore)
                Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
    }

    private ObjectStore hideVolumeForSecondSample(ObjectStore store) {
        Path volume = directory.resolve("volume");
        Path hiddenVolume = directory.resolve("hidden");
        return createProxy(
                (_, method, arguments) -> {
                    String uri = String.valueOf(arguments[0]);
                    if (uri.contains("/second/") && Files.exists(volume)) {
                        Files.move(volume, hiddenVolume);
                    } else if (uri.contains("/third/") && Files.exists(hiddenVolume)) {
                        Files.move(hiddenVolume, volume);
                    }
                    return method.invoke(store, arguments);
                });
    }
}
