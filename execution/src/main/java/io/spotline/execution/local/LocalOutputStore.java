package io.spotline.execution.local;

import io.spotline.execution.task.OutputStore;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files of a {@link LocalRunner}'s {@code FileSink}s, whose attempts all have the id 0. */
record LocalOutputStore(ObjectStore store, Path scratchDirectory) implements OutputStore {
    @Override
    public String getAttemptsUri() {
        return StorageUris.formatFileUri(scratchDirectory.resolve("attempts"));
    }

    @Override
    public void callOnce(Call call) throws IOException {
        call.callStore(store);
    }

    /**
     * Replaces the file lists in {@code directory}, a finished output, by the files, and returns
     * whether they are text.
     */
    boolean moveFiles(String outputName, Path directory) throws IOException {
        List<Entry> files = new ArrayList<>();
        for (Path list : LocalFiles.listChildren(directory)) {
            Files.readAllLines(list).forEach(line -> files.add(FileLists.parseLine(line, "", "")));
            Files.delete(list);
        }
        // The attempts also have the files of failed branches.
        for (Entry file : files) {
            Path source =
                    StorageUris.getPath(
                            FileLists.getFileUri(getAttemptsUri(), outputName, 0, file.path()));
            Path target = directory.resolve(file.path());
            Files.createDirectories(target.getParent());
            Files.move(source, target);
        }
        return files.stream().anyMatch(Entry::isText);
    }
}
