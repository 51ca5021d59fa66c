package io.spotline.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    private ObjectStore hideVolumeForSecondSample(ObjectStore store) {
        Path volume = directory.resolve("volume");
        Path hiddenVolume = directory.resolve("hidden");
        return (ObjectStore)
                Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {ObjectStore.class},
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
