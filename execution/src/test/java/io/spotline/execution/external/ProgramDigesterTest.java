package io.spotline.execution.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.ProgramVersions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProgramDigesterTest {
    /** An inherited PATH can hold a wrapper, such as pyenv's python3, that names a directory. */
    private static final Map<String, String> VARIABLES =
            Map.of("PATH", "/usr/bin:/bin", "HOME", "/usr");

    @TempDir Path directory;

    @Test
    void coversTheScriptsOfAShellPipelineButNotItsLog() throws IOException {
        Path script = Files.writeString(directory.resolve("score.py"), "print(1)");
        Path log = Files.writeString(directory.resolve("score.log"), "first");
        List<String> arguments =
                List.of("bash", "-c", "sort|python3 '%s' 2>> %s".formatted(script, log));
        Map<String, Long> digest = digestArguments(arguments);

        Files.writeString(log, "second");
        assertThat(digestArguments(arguments)).isEqualTo(digest);
        Files.writeString(script, "print(20)");
        assertThat(digestArguments(arguments)).isNotEqualTo(digest);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            quoteCharacter = '"',
            value = {
                "sort 2>/dev/null|%s # tool",
                "sort | '%s' # lab tool",
                "java -cp %s:/other.jar Tool # tool.jar",
                "awk -f%s # script"
            })
    void coversPathInAnySyntax(String command, String fileName) throws IOException {
        Path file = Files.writeString(directory.resolve(fileName), "1");
        List<String> arguments = List.of("bash", "-c", command.formatted(file));
        Map<String, Long> digest = digestArguments(arguments);

        Files.writeString(file, "20");
        assertThat(digestArguments(arguments)).isNotEqualTo(digest);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "run.sh | grep -f %s | patterns.txt",
                "run.sh | . $(dirname $0)/settings.sh | settings.sh",
                "score.py | from model import score | model.py",
                "database | 1 | database_h",
                "genome.fa | >chr1 | genome.fa.bwt"
            })
    void coversWhatANamedFileLeadsTo(String fileName, String content, String dependencyName)
            throws IOException {
        Path dependency = Files.writeString(directory.resolve(dependencyName), "1");
        checkEditIsCovered(
                Files.writeString(directory.resolve(fileName), content.formatted(dependency)),
                dependency);
    }

    @Test
    void coversAPathThatAProgramComputes() throws IOException {
        checkEditIsCovered(
                Files.writeString(
                        directory.resolve("run.sh"),
                        "PREFIX=%s/chr; cat ${PREFIX}2".formatted(directory)),
                Files.writeString(directory.resolve("chr2"), "1"));
    }

    @Test
    void coversAPathInAPerlHash() throws IOException {
        checkEditIsCovered(
                Files.writeString(
                        directory.resolve("run.pl"),
                        "my $config = {panel => '%s/panel.txt'};".formatted(directory)),
                Files.writeString(directory.resolve("panel.txt"), "1"));
    }

    @Test
    void omitsAQuotedSecretAfterLet() {
        assertThat(digestCommand("let key = 'Zq8x1'").keySet())
                .noneMatch(key -> key.contains("Zq8x1"));
    }

    @Test
    void coversAnIndexThatIsNamedByItsPrefix() throws IOException {
        checkEditIsCovered(
                directory.resolve("hg38"), Files.writeString(directory.resolve("hg38.bwt"), "1"));
    }

    @Test
    void listsTheWordsOfSideScripts() throws IOException {
        Files.writeString(
                directory.resolve("run"),
                "#!/bin/sh\ncat %s/panel.txt ~/sites.txt $DEPTH".formatted(directory));
        Path panel = Files.writeString(directory.resolve("panel.txt"), "1");
        Path sites = Files.writeString(directory.resolve("sites.txt"), "1");
        Files.writeString(directory.resolve("notes.txt"), "sort");

        assertThat(
                        digestArguments(
                                        List.of("./run"),
                                        directory,
                                        Map.of("HOME", directory.toString(), "DEPTH", "1"))
                                .keySet())
                .contains("cat", panel.toString(), sites.toString(), "$DEPTH")
                .doesNotContain("sort");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PANEL=\"${PANEL:-%s}\"", "cat ${1-%s}", ": ${PANEL:=${SITES:-%s}}"})
    void coversTheDefaultOfAVariable(String command) throws IOException {
        Path file = Files.writeString(directory.resolve("panel.txt"), "1");

        assertThat(digestCommand(command.formatted(file))).containsKey(file.toString());
        assertThat(digestCommand(command.formatted("sort"))).containsKey("sort");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cat - %s/*.txt",
                "cat %s/chr?/panel.txt",
                "cat %s/chr[12].txt",
                "cat %s/{a,b}.txt",
                "cat %s/chr$((1 + 1))",
                "cd ~ && cat panel.txt",
                "BASE=~; cat $BASE/panel.txt"
            })
    void expansionInADirectoryPreventsReuse(String command) {
        assertThat(digestCommand(command.formatted(directory)))
                .containsKey(ProgramVersions.UNPROVEN_NAME);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/usr/bin/grep chr[12]*",
                "/usr/bin/sort $1",
                "/usr/bin/awk '{print $1}'",
                "/usr/bin/sort|$FILTER",
                "/usr/bin/cat data/*.txt",
                "${SORT:-/usr/bin/sort} $1",
                "sed '/^#.*/d; s/[ab]*/c/'",
                "sort -T ${TMPDIR:-/tmp}; rm /tmp/sort*",
                "awk '$5 ~ /x/'",
                "awk '$5 ~/,/ {next} {print}'",
                "perl -ne 'print if $_=~ /x/'"
            })
    void commandWithoutADirectoryPermitsReuse(String command) {
        assertThat(digestCommand(command)).doesNotContainKey(ProgramVersions.UNPROVEN_NAME);
    }

    /** The path of libjli.so is relative to the launcher, and so differs for each task. */
    @Test
    void listsTheInstalledLibrariesOfASideBinary() throws IOException {
        copyJavaLauncher();

        assertThat(digestArguments(List.of("./java"), directory.resolve("bin"), Map.of()).keySet())
                .anyMatch(word -> word.contains("/libc.so"))
                .noneMatch(word -> word.startsWith(directory.toString()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bash run",
                "/bin/sh -e ./run",
                "bash -c . ./run",
                "bash -c source run",
                "bash -euo pipefail run",
                "awk -v depth=1 -f run"
            })
    void listsTheWordsOfASideFileThatAnInterpreterRuns(String command) throws IOException {
        Path panel = Files.writeString(directory.resolve("panel.txt"), "1");
        Files.writeString(directory.resolve("run"), "cat " + panel);
        Files.writeString(directory.resolve("password"), "a$secret");

        assertThat(digestArguments(List.of(command), directory, Map.of("secret", "1")).keySet())
                .contains(panel.toString())
                .doesNotContain("$secret");
    }

    @Test
    void ignoresADirectoryInATrailingComment() throws IOException {
        Path script = Files.writeString(directory.resolve("run.sh"), "sort # from /usr/bin");

        assertThat(digestCommand(script.toString()))
                .doesNotContainKey(ProgramVersions.UNPROVEN_NAME);
    }

    private static Map<String, Long> digestArguments(List<String> arguments) {
        return digestArguments(arguments, Path.of("/spotline-absent-directory"), Map.of());
    }

    private static Map<String, Long> digestArguments(
            List<String> arguments, Path sideFileDirectory, Map<String, String> extraVariables) {
        Map<String, String> variables = new HashMap<>(VARIABLES);
        variables.putAll(extraVariables);
        return new ProgramDigester(
                        sideFileDirectory,
                        new SideFileIndex(),
                        sideFileDirectory,
                        new CommandEnvironment(variables))
                .digestPrograms(arguments, List.of());
    }

    private static Map<String, Long> digestCurrentValues(Map<String, Long> digests) {
        return ExternalValues.digestValues(digests.keySet(), new CommandEnvironment(VARIABLES));
    }

    private static Map<String, Long> digestCommand(String command) {
        return digestArguments(List.of(command));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--key=abc/Zq8/x1",
                "/Zq8x1",
                "/Zq8/x1",
                "--options=cache=%s/absent,key=Zq8x1",
                "%s/Zq8x1",
                "%s/Zq8/x1",
                "%s/Zq8.log",
                "pass$Zq8x1",
                "login(('user', 'Zq8x1'))"
            })
    void omitsASecretInAnySyntax(String argument) {
        assertThat(digestCommand(argument.formatted(directory)).keySet())
                .doesNotContain(ProgramVersions.UNPROVEN_NAME)
                .noneMatch(key -> key.contains("Zq8"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"panel.txt", "v2/panel.txt", "panel,1.txt"})
    void coversAFileThatAppearsLater(String name) throws IOException {
        Path file = directory.resolve(name);
        Map<String, Long> digests = digestCommand(file.toString());
        Files.createDirectories(file.getParent());
        Files.writeString(file.resolveSibling("unrelated.txt"), "1");
        assertThat(digestCurrentValues(digests)).isEqualTo(digests);

        Files.writeString(file, "1");
        assertThat(digestCurrentValues(digests)).isNotEqualTo(digests);
    }

    /** One run of ldd for each binary would exceed the limit of runs, and prevent reuse. */
    @Test
    void listsTheLibrariesOfManySideBinariesOnce() throws IOException {
        for (int index = 0; index < 200; index++) {
            Files.copy(Path.of("/bin/true"), directory.resolve("tool" + index));
        }
        Files.copy(Path.of("/bin/bash"), directory.resolve("tool200"));

        assertThat(digestArguments(List.of("./tool1"), directory, Map.of()).keySet())
                .containsAll(SharedLibraries.listLibraries(Path.of("/bin/bash")));
    }

    @Test
    void coversTheTargetOfASymlinkToALargeIndex() throws IOException {
        Path firstTarget = createLargeFile("v1");
        Path secondTarget = createLargeFile("v2");
        try (RandomAccessFile file = new RandomAccessFile(secondTarget.toFile(), "rw")) {
            file.seek(280 << 20);
            file.write(1);
        }
        Path index = Files.createSymbolicLink(directory.resolve("hg38.bwt"), firstTarget);
        Map<String, Long> digests = digestCommand(directory + "/hg38");

        Files.delete(index);
        Files.createSymbolicLink(index, secondTarget);
        assertThat(digestCommand(directory + "/hg38")).isNotEqualTo(digests);
    }

    @Test
    void acceptsAnIdenticalCopyOfALargeIndex() throws IOException {
        Path index = Files.createSymbolicLink(directory.resolve("hg38.bwt"), createLargeFile("v1"));
        Map<String, Long> digests = digestCommand(directory + "/hg38");

        Files.delete(index);
        Files.createSymbolicLink(index, createLargeFile("v2"));
        assertThat(digestCommand(directory + "/hg38")).isEqualTo(digests);
    }

    private Path createLargeFile(String name) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(directory.resolve(name).toFile(), "rw")) {
            file.setLength(300 << 20);
        }
        return directory.resolve(name);
    }

    /** Reading the sparse terabyte would exceed the timeout. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void hugeIndexPreventsReuseWithoutBeingRead() throws IOException {
        Path index = directory.resolve("hg38.bwt");
        try (RandomAccessFile file = new RandomAccessFile(index.toFile(), "rw")) {
            file.setLength(1L << 40);
        }
        assertThat(digestCommand(directory + "/hg38")).containsKey(ProgramVersions.UNPROVEN_NAME);
    }

    @Test
    @ExpectedToFail("Only the content proves two copies equal, and over 4 GiB it is not read")
    void permitsReuseWithAnIndexOfFiveGibibytes() throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(directory + "/hg38.bwt", "rw")) {
            file.setLength(5L << 30);
        }

        assertThat(digestCommand(directory + "/hg38"))
                .doesNotContainKey(ProgramVersions.UNPROVEN_NAME);
    }

    private static void checkEditIsCovered(Path namedFile, Path editedFile) throws IOException {
        Map<String, Long> digests = digestArguments(List.of(namedFile.toString()));
        assertThat(digestCurrentValues(digests)).isEqualTo(digests);

        Files.writeString(editedFile, "20");
        assertThat(digestCurrentValues(digests)).isNotEqualTo(digests);
    }

    private void copyJavaLauncher() throws IOException {
        for (String name : List.of("bin/java", "lib/libjli.so")) {
            Files.createDirectory(directory.resolve(name).getParent());
            Files.copy(Path.of(System.getProperty("java.home"), name), directory.resolve(name));
        }
    }

    /** The launcher finds libjli.so by a path relative to itself. */
    @Test
    void coversSharedLibraries() throws IOException {
        copyJavaLauncher();
        List<String> arguments = List.of(directory + "/bin/java");
        Map<String, Long> digests = digestArguments(arguments);

        Files.write(directory.resolve("lib/libjli.so"), new byte[1], StandardOpenOption.APPEND);
        assertThat(digestArguments(arguments)).isNotEqualTo(digests);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo $DEPTH",
                "echo $((2 * DEPTH))",
                "echo ${DEPTH:-1}",
                "if (( DEPTH > 1 )); then cat; fi",
                "let total=DEPTH*2",
                "os.environ['DEPTH']",
                "os.environ.get('DEPTH')",
                "Sys.getenv('DEPTH')",
                "$ENV{DEPTH}",
                "printenv DEPTH"
            })
    void coversVariableInAnySyntax(String argument) {
        assertThat(digestArguments(List.of(argument), directory, Map.of("DEPTH", "1")))
                .containsKey("$DEPTH");

        Map<String, Long> digests = digestCommand(argument);
        Map<String, String> variables = new HashMap<>(VARIABLES);
        variables.put("UNRELATED", "1");
        assertThat(ExternalValues.digestValues(digests.keySet(), new CommandEnvironment(variables)))
                .isEqualTo(digests);
        variables.put("DEPTH", "1");
        assertThat(ExternalValues.digestValues(digests.keySet(), new CommandEnvironment(variables)))
                .isNotEqualTo(digests);
    }

    @Test
    void directoryProvesNothingUnlessItIsForTemporaryFiles() {
        assertThat(ProgramVersions.combineDigests(digestArguments(List.of("--db=" + directory))))
                .isEmpty();
        assertThat(
                        ProgramVersions.combineDigests(
                                digestArguments(
                                        List.of(
                                                "sort -T /tmp /dev/stdin | awk '{print $NF / 2}'"))))
                .hasSize(1);
    }

    @Test
    void findsProgramsOnThePath() {
        assertThat(digestArguments(List.of("cat")))
                .isNotEqualTo(digestArguments(List.of("spotline-absent-program")));
    }
}
