package io.spotline.execution.external;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a value that derives from some files or directories until one of them changes. */
final class FileCache<V> {
    interface Loader<V> {
        V loadValue() throws IOException;
    }

    private record Version<V>(List<Map<String, Object>> attributes, V value) {}

    private final Map<List<Path>, Version<V>> versionsByFiles = new ConcurrentHashMap<>();

    V getValue(List<Path> files, Loader<V> loader) throws IOException {
        List<Map<String, Object>> attributes = new ArrayList<>();
        for (Path file : files) {
            attributes.add(Files.readAttributes(file, "unix:size,ino,ctime"));
        }
        Version<V> version = versionsByFiles.get(files);
        if (version == null || !version.attributes().equals(attributes)) {
            version = new Version<>(attributes, loader.loadValue());
            versionsByFiles.put(files, version);
        }
        return version.value();
    }
}
