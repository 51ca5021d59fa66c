package io.spotline.execution.external;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a value that derives from some files or directories until one of them changes. Concurrent
 * callers share one load.
 */
final class FileCache<V> {
    interface Loader<V> {
        V loadValue() throws IOException;
    }

    /** Two changes within one tick of the kernel's clock have the same ctime. */
    private static final long CLOCK_TICK_MILLIS = 20;

    private final class Entry {
        private List<Map<String, Object>> loadedAttributes = List.of();
        private Supplier<@Nullable V> reference = () -> null;

        synchronized V getValue(List<Path> files, Loader<V> loader) throws IOException {
            List<Map<String, Object>> attributes = new ArrayList<>();
            for (Path file : files) {
                attributes.add(Files.readAttributes(file, "unix:size,ino,ctime"));
            }
            V cachedValue = reference.get();
            if (cachedValue != null && loadedAttributes.equals(attributes)) {
                return cachedValue;
            }
            boolean isRecent = attributes.stream().anyMatch(FileCache::hasRecentChange);
            V value = loader.loadValue();
            loadedAttributes = isRecent ? List.of() : attributes;
            if (isSoft) {
                SoftReference<V> softReference = new SoftReference<>(value);
                reference = softReference::get;
            } else {
                reference = () -> value;
            }
            return value;
        }
    }

    private final Map<List<Path>, Entry> entriesByFiles = new ConcurrentHashMap<>();
    private final boolean isSoft;

    /** If {@code isSoft}, the garbage collector can remove values. */
    FileCache(boolean isSoft) {
        this.isSoft = isSoft;
    }

    V getValue(List<Path> files, Loader<V> loader) throws IOException {
        return entriesByFiles.computeIfAbsent(files, _ -> new Entry()).getValue(files, loader);
    }

    private static boolean hasRecentChange(Map<String, Object> attributes) {
        return attributes.get("ctime") instanceof FileTime time
                && Math.abs(System.currentTimeMillis() - time.toMillis()) < CLOCK_TICK_MILLIS;
    }
}
