package io.spotline.execution.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.ProgramVersions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
    @TempDir Path directory;

    @Test
    void coversTheScriptsOfAShellPipelineButNotItsLog() throws IOException {
        Path script = Files.writeString(directory.resolve("score.py"), "print(1)");
        Path log = Files.writeString(directory.resolve("score.log"), "first");
        List<String> arguments =
                List.of("bash", "-c", "sort|python3 '%s' 2>> %s".formatted(script, log));
        Map<String, Long> digest = ProgramDigester.digestPrograms(arguments);

        Files.writeString(log, "second");
        assertThat(ProgramDigester.digestPrograms(arguments)).isEqualTo(digest);
        Files.writeString(script, "print(20)");
        assertThat(ProgramDigester.digestPrograms(arguments)).isNotEqualTo(digest);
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
        Map<String, Long> digest = ProgramDigester.digestPrograms(arguments);

        Files.writeString(file, "20");
        assertThat(ProgramDigester.digestPrograms(arguments)).isNotEqualTo(digest);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "run.sh | grep -f %s | patterns.txt",
                "run.sh | . $(dirname $0)/settings.sh | settings.sh",
                "score.py | from model import score | model.py",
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
    @ExpectedToFail("The system calls of a command are not traced")
    void coversAPathThatAProgramComputes() throws IOException {
        checkEditIsCovered(
                Files.writeString(
                        directory.resolve("run.sh"),
                        "PREFIX=%s/chr; cat ${PREFIX}2".formatted(directory)),
                Files.writeString(directory.resolve("chr2"), "1"));
    }

    @Test
    @ExpectedToFail("The operator => is taken for an output redirection")
    void coversAPathInAPerlHash() throws IOException {
        checkEditIsCovered(
                Files.writeString(
                        directory.resolve("run.pl"),
                        "my $config = {panel => '%s/panel.txt'};".formatted(directory)),
                Files.writeString(directory.resolve("panel.txt"), "1"));
    }

    @Test
    @ExpectedToFail("Every word after let is taken for the name of a variable")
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
                directory.resolve("run"), "#!/bin/sh\ncat /data/panel.txt ~/sites.txt $DEPTH");
        Files.writeString(directory.resolve("notes.txt"), "sort");

        assertThat(ProgramDigester.listSideScriptWords(directory, List.of()))
                .contains("cat", "/data/panel.txt", System.getenv("HOME") + "/sites.txt", "$DEPTH")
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

        assertThat(ProgramDigester.listSideScriptWords(directory, List.of()))
                .anyMatch(word -> word.contains("/libc.so"))
                .noneMatch(word -> word.startsWith(directory.toString()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"bash run", "/bin/sh -e ./run", "bash -c . ./run", "bash -c source run"})
    void listsTheWordsOfASideFileThatAnInterpreterRuns(String command) throws IOException {
        Files.writeString(directory.resolve("run"), "cat /data/panel.txt");
        Files.writeString(directory.resolve("password"), "a$secret");

        assertThat(ProgramDigester.listSideScriptWords(directory, List.of(command)))
                .contains("/data/panel.txt")
                .doesNotContain("$secret");
    }

    @Test
    @ExpectedToFail("Only a parser of the script's language can identify a trailing comment")
    void ignoresADirectoryInATrailingComment() throws IOException {
        Path script = Files.writeString(directory.resolve("run.sh"), "sort # from /usr/bin");

        assertThat(digestCommand(script.toString()))
                .doesNotContainKey(ProgramVersions.UNPROVEN_NAME);
    }

    private static Map<String, Long> digestCommand(String command) {
        return ProgramDigester.digestPrograms(List.of(command));
    }

    @Test
    void omitsASecretWithASlash() {
        assertThat(
                        ProgramDigester.digestPrograms(
                                List.of("--key=abc/Zq8/x1", "/Zq8x1", directory + "/absent")))
                .containsOnlyKeys(directory + "/absent");
    }

    @Test
    void omitsASecretAfterAPath() {
        assertThat(digestCommand("--options=cache=" + directory + "/absent,key=Zq8x1"))
                .containsOnlyKeys(directory + "/absent");
    }

    /** A hard link gives the two targets an equal size and ctime on any file system. */
    @Test
    void coversTheTargetOfASymlinkToALargeIndex() throws IOException {
        Path firstTarget = createLargeFile("v1");
        Path secondTarget = Files.createLink(directory.resolve("v2"), firstTarget);
        Path index = Files.createSymbolicLink(directory.resolve("hg38.bwt"), firstTarget);
        Map<String, Long> digests = digestCommand(directory + "/hg38");

        Files.delete(index);
        Files.createSymbolicLink(index, secondTarget);
        assertThat(digestCommand(directory + "/hg38")).isNotEqualTo(digests);
    }

    @Test
    @ExpectedToFail("A dependency of over 256 MiB counts by its metadata")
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
    void coversALargeIndexWithoutReadingIt() throws IOException {
        Path index = directory.resolve("hg38.bwt");
        try (RandomAccessFile file = new RandomAccessFile(index.toFile(), "rw")) {
            file.setLength(1L << 40);
        }
        checkEditIsCovered(directory.resolve("hg38"), index);
    }

    private static void checkEditIsCovered(Path namedFile, Path editedFile) throws IOException {
        Map<String, Long> digests = ProgramDigester.digestPrograms(List.of(namedFile.toString()));
        assertThat(ExternalValues.digestValues(digests.keySet())).isEqualTo(digests);

        Files.writeString(editedFile, "20");
        assertThat(ExternalValues.digestValues(digests.keySet())).isNotEqualTo(digests);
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
        Map<String, Long> digests = ProgramDigester.digestPrograms(arguments);

        Files.write(directory.resolve("lib/libjli.so"), new byte[1], StandardOpenOption.APPEND);
        assertThat(ProgramDigester.digestPrograms(arguments)).isNotEqualTo(digests);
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
        assertThat(ProgramDigester.digestPrograms(List.of(argument))).containsKey("$DEPTH");
    }

    @Test
    void directoryProvesNothingUnlessItIsForTemporaryFiles() {
        assertThat(
                        ProgramVersions.combineDigests(
                                ProgramDigester.digestPrograms(List.of("--db=" + directory))))
                .isEmpty();
        assertThat(
                        ProgramVersions.combineDigests(
                                ProgramDigester.digestPrograms(
                                        List.of(
                                                "sort -T /tmp /dev/stdin | awk '{print $NF / 2}'"))))
                .hasSize(1);
    }

    @Test
    void findsProgramsOnThePath() {
        assertThat(ProgramDigester.digestPrograms(List.of("cat")))
                .isNotEqualTo(ProgramDigester.digestPrograms(List.of("spotline-absent-program")));
    }
}
