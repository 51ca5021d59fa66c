package io.spotline.execution.pipe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spotline.api.Command;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.local.LocalRunner;
import io.spotline.protocol.message.FailureKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SideFilesTest {
    @TempDir Path directory;
    private Path reference;

    @BeforeEach
    void createTree() throws IOException {
        reference = directory.resolve("hg38 [v1]");
        for (String path :
                List.of("chr1/index", "chr2/index", ".hidden", "lib/__init__.py", "a.tmp")) {
            Files.createDirectories(reference.resolve(path).getParent());
            Files.writeString(reference.resolve(path), path + "\n");
        }
        Files.createFile(reference.resolve("_SUCCESS"));
        Files.createSymbolicLink(reference.resolve("link"), Path.of("chr1/index"));
    }

    /** Returns the output of {@code command} for each of three batches. */
    private List<String> runBatches(Command command) throws Exception {
        Path output = Files.createTempDirectory(directory, "output");
        Path input = Files.writeString(directory.resolve("input"), "1\n2\n3\n");
        LocalRunner.runJob(
                pipeline ->
                        pipeline.readText(input.toString())
                                .pipe(command.withBatchBytes(1), line -> line)
                                .writeText("lines", line -> line),
                Map.of(),
                output);
        try (Stream<Path> parts = Files.list(output.resolve("lines"))) {
            return Files.readAllLines(parts.findAny().orElseThrow());
        }
    }

    private Command createScript(String script) {
        return Command.create("sh", "-ec", "cat >/dev/null; " + script)
                .withSideDirectory(reference.toString(), "ref");
    }

    @Test
    void providesEveryFileOfADirectoryInItsTree() throws Exception {
        Command command =
                Command.create(
                                "sh",
                                "-ec",
                                "cat >/dev/null; echo $(find . -type f | sort) $(cat */link */chr2/index)")
                        .withSideDirectory(reference + "/");

        assertThat(runBatches(command))
                .hasSize(3)
                .containsOnly(
                        Stream.of(
                                        ".hidden",
                                        "_SUCCESS",
                                        "a.tmp",
                                        "chr1/index",
                                        "chr2/index",
                                        "lib/__init__.py",
                                        "link")
                                .map(path -> "./hg38 [v1]/" + path)
                                .collect(Collectors.joining(" ", "", " chr1/index chr2/index")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo new >ref/chr1/new",
                "rm -r ref/chr1",
                "echo new >new; mv -f new ref/chr1/index",
                "chmod u+w ref/chr1/index; touch ref/chr1/index",
                "chmod 0 ref/chr1/index"
            })
    void hidesTheChangesOfADirectoryFromLaterCommands(String change) throws Exception {
        Command command =
                createScript(
                        "echo $(stat -c '%n %a %Y' ref/chr1/*) $(cat ref/chr1/index); " + change);

        assertThat(runBatches(command))
                .hasSize(3)
                .containsOnly("ref/chr1/index 500 946684800 chr1/index");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo more >>$file",
                "printf X 1<>$file",
                // A concurrent command can have read the incomplete file.
                "echo chr2/index >$file",
                "touch -r $file time; printf X 1<>$file; touch -r time $file; chmod 500 $file",
                "ln $file other; rm $file; touch -r other time; printf X 1<>other; touch -r time other"
            })
    void discardsTheOutputOfACommandThatModifiesAFile(String change) {
        Command command = createScript("file=ref/chr2/index; chmod u+w $file; " + change);

        TaskFailedException failure =
                catchThrowableOfType(TaskFailedException.class, () -> runBatches(command));

        assertThat(failure).hasMessageContaining("side file ref/chr2/index is damaged");
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_WORKER);
    }

    /** A second link to the worker's copy stands for that of a concurrent command. */
    @ParameterizedTest
    @ValueSource(strings = {"chmod a+x $file", "touch $file", "ln -s $file link; touch -c link"})
    void hidesAChangeOfTheModeOrTimeFromConcurrentCommands(String change) throws Exception {
        Command command =
                createScript(
                        "file=ref/chr2/index; ln $file other; "
                                + change
                                + "; test \"$(stat -c '%a %Y' $file)\" != '500 946684800'"
                                + "; echo $(stat -c '%a %Y' other) $(cat $file)");

        assertThat(runBatches(command)).containsOnly("500 946684800 chr2/index");
        assertThat(runBatches(command.withoutTracing())).containsOnly("500 946684800 chr2/index");
    }

    /** A process that the JVM starts inherits its descriptors, and a writer causes ETXTBSY. */
    @Test
    void executesASideFileAfterChmodWhileOtherProcessesStart() throws Exception {
        for (int index = 0; index < 30; index++) {
            Files.writeString(
                    reference.resolve("tool" + index), "#!/bin/sh\nexit\n" + "#".repeat(1 << 20));
        }
        AtomicBoolean isDone = new AtomicBoolean();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (int index = 0; index < 4; index++) {
                Future<?> _ =
                        executor.submit(
                                () -> {
                                    while (!isDone.get()) {
                                        new ProcessBuilder("true").start().waitFor();
                                    }
                                    return null;
                                });
            }
            try {
                Command command =
                        createScript(
                                "perl -e 'for (<ref/tool*>) { fork ? wait : do { chmod(0700, $_); exec($_) or print \"$!\\n\"; exit } }'; echo done");

                assertThat(runBatches(command)).containsOnly("done");
            } finally {
                isDone.set(true);
            }
        }
    }

    @Test
    @ExpectedToFail("A change through a descriptor that was opened for reading has no stop")
    void hidesAChangeThroughADescriptorFromConcurrentCommands() throws Exception {
        Command command =
                createScript(
                        "ln ref/a.tmp other; perl -e 'open(F, shift); chmod(0700, *F)' ref/a.tmp; stat -c %a other");

        assertThat(runBatches(command)).containsOnly("500");
    }

    @Test
    void refusesANameOfBothAFileAndADirectory() throws IOException {
        Command command =
                createScript("")
                        .withSideFiles(Files.createFile(directory.resolve("ref")).toString());

        assertThatThrownBy(() -> runBatches(command))
                .hasMessageContaining("\"ref\" is both a file and a directory");
    }

    @Test
    void refusesADanglingLinkAndAnAbsentDirectory() throws IOException {
        Files.createSymbolicLink(reference.resolve("dangling"), Path.of("absent"));

        assertThatThrownBy(() -> runBatches(createScript("")))
                .hasMessageContaining("dangling is a dangling link");
        assertThatThrownBy(
                        () ->
                                runBatches(
                                        Command.create("cat")
                                                .withSideDirectory(directory + "/absent")))
                .hasMessageContaining("No file matches");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".", "a/..", "/"})
    void refusesADirectoryWithoutAName(String uri) {
        assertThatThrownBy(() -> Command.create("cat").withSideDirectory(uri))
                .isInstanceOf(IllegalArgumentException.class);
    }
}
