package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes the lines of {@code lines.txt}. In a planner, its definition first creates the file {@code
 * planner-PID} in the working directory, and then does what the argument {@code fault} says.
 */
public final class FaultyDefinitionJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        if (System.getenv("SPOTLINE_PLANNER") != null) {
            try {
                Files.createFile(Path.of("planner-" + ProcessHandle.current().pid()));
                // Neither of these may touch the worker's messages.
                new ProcessBuilder("sh", "-c", "cat; echo from a command")
                        .inheritIO()
                        .start()
                        .waitFor();
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException(e);
            }
            switch (pipeline.getArgument("fault")) {
                case "throw" -> throw new IllegalStateException("no sample sheet");
                case "exit" -> System.exit(0);
                case "hang" -> {
                    while (!Files.exists(Path.of("release"))) {
                        LockSupport.parkNanos(10_000_000);
                    }
                }
                default -> {}
            }
        }
        String suffix = pipeline.loadText("suffix.txt").getFirst();
        pipeline.readText("lines.txt").writeText("lines", line -> line + suffix);
    }
}
