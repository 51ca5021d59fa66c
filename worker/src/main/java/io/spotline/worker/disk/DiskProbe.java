package io.spotline.worker.disk;

import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes and deletes a file as a task would, without a sync: a slow disk is no fault while the page
 * cache hides it. Confined to the worker loop.
 */
public final class DiskProbe {
    private static final int BLOCK_BYTES = 64 << 10;
    private static final int FILE_BYTES = 4 << 20;

    private final WorkerLoop loop;
    private final DataDirectory directory;
    private final List<Runnable> completionActions = new ArrayList<>();

    public DiskProbe(WorkerLoop loop, DataDirectory directory) {
        this.loop = loop;
        this.directory = directory;
    }

    /** Calls share a write that is in progress, so a blocked disk holds only one thread. */
    public void writeFile(Runnable completionAction) {
        completionActions.add(completionAction);
        if (completionActions.size() == 1) {
            loop.runBlocking(
                    () -> {
                        writeAndDelete(directory.allocatePath("probe", ".tmp"));
                        loop.postAction(this::completeWrite);
                    });
        }
    }

    private void completeWrite() {
        List<Runnable> actions = List.copyOf(completionActions);
        completionActions.clear();
        actions.forEach(Runnable::run);
    }

    private static void writeAndDelete(Path path) {
        byte[] block = new byte[BLOCK_BYTES];
        try (OutputStream output = Files.newOutputStream(path)) {
            for (int offset = 0; offset < FILE_BYTES; offset += BLOCK_BYTES) {
                output.write(block);
            }
        } catch (IOException _) {
            // A full or broken disk has answered, and fails tasks with its error.
        }
        DataDirectory.deleteTree(path);
    }
}
