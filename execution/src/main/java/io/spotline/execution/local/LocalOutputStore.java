package io.spotline.execution.local;

import io.spotline.execution.task.OutputStore;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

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
        boolean isText = false;
        for (Path list : LocalFiles.listChildren(directory)) {
            isText |=
                    Files.readAllLines(list).stream()
                            .anyMatch(line -> FileLists.parseLine(line, "", "").isText());
            Files.delete(list);
        }
        Path attempt =
                StorageUris.getPath(FileLists.getFileUri(getAttemptsUri(), outputName, 0, ""));
        for (Path file : LocalFiles.listChildren(attempt)) {
            Files.move(file, directory.resolve(attempt.relativize(file)));
        }
        return isText;
    }
}
