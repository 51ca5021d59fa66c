package promises;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;

/** Ends the worker's JVM from job code. */
final class Crashes {
    private static final List<String> METHODS = List.of("exit", "KILL", "SEGV");

    private Crashes() {}

    /**
     * Consumes a crash trigger in {@code $PROMISES_TRIGGERS}, and returns its method. A job takes
     * at most one, because the third crash of a task rightly fails it. Only writes touch the
     * files, because a stage that has read a changing file is not reused.
     */
    static Optional<String> takeTrigger(String tag) {
        String directory = System.getenv("PROMISES_TRIGGERS");
        try {
            for (String method : METHODS) {
                Path trigger = Path.of(directory, method);
                try {
                    Files.newOutputStream(trigger, StandardOpenOption.WRITE).close();
                    Files.createFile(Path.of(directory, "crashed-" + tag));
                    Files.delete(trigger);
                    return Optional.of(method);
                } catch (NoSuchFileException | FileAlreadyExistsException _) {
                    // The trigger is absent, or the job has already taken one.
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return Optional.empty();
    }

    /** {@code method} is {@code exit} or the name of a signal. */
    static void crashProcess(String method) {
        if (method.equals("exit")) {
            System.exit(0);
        }
        try {
            String command = "kill -" + method + " " + ProcessHandle.current().pid();
            new ProcessBuilder("bash", "-c", command).start().waitFor();
            Thread.sleep(10_000);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        throw new IllegalStateException("the JVM still runs after method=" + method);
    }
}
