package io.spotline.execution.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.ProgramVersions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks each script as an argument, a side file and an installed file. ROOT is a directory. */
class ScriptCorpusTest {
    @TempDir Path directory;
    private final Map<String, String> variables = new HashMap<>();

    @BeforeEach
    void createMachine() throws IOException {
        writeFile("data/panel_1.txt", "1");
        writeFile("data/panel_2.txt", "1");
        writeFile("data/unrelated.txt", "1");
        writeFile("logs/progress.txt", "1");
        writeFile("config/settings.env", "PANEL=ROOT/data/panel_1.txt");
        writeFile("config/samples.tsv", "first\tROOT/data/panel_1.txt");
        writeFile("python/lab/__init__.py", "from . import model");
        writeFile("python/lab/model.py", "PANEL = open('ROOT/data/panel_1.txt')");
        writeFile("perl/Lab/Panel.pm", "open F, '<ROOT/data/panel_1.txt';");
        variables.putAll(
                Map.of(
                        "PATH",
                        directory + "/bin:/usr/bin:/bin",
                        "HOME",
                        directory + "/data",
                        "REFERENCES",
                        directory + "/data",
                        "LOG_DIRECTORY",
                        directory + "/logs",
                        "PYTHONPATH",
                        directory + "/python",
                        "PERL5LIB",
                        directory + "/perl",
                        "MIN_DEPTH",
                        "1",
                        "PWD",
                        directory.toString(),
                        "HOSTNAME",
                        "first",
                        "USER",
                        "first"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "my %config = ('panel' => 'ROOT/data/panel_1.txt');",
                "source ROOT/config/settings.env; cat \"$PANEL\"",
                "cut -f2 ROOT/config/samples.tsv | xargs cat",
                "cat ROOT/data/panel_`echo 1`.txt",
                "PREFIX=ROOT/data/panel_; cat ${PREFIX}1.txt",
                "open('ROOT/data/panel_%d.txt' % 1)",
                "grep -c '>' ROOT/data/panel_1.txt",
                "run(['grep', '>', 'ROOT/data/panel_1.txt'])",
                "echo \" # \" ROOT/data/panel_1.txt",
                "s/ # //; open F, 'ROOT/data/panel_1.txt'",
                "curl file://ROOT/data/panel_1.txt",
                "cat ROOT//config/../data/./panel_1.txt",
                "<panel name=\"a\">ROOT/data/panel_1.txt</panel>",
                "cat ~/panel_1.txt",
                "cat \"$REFERENCES\"/panel_1.txt",
                "cat ${UNSET_PREFIX}ROOT/data/panel_1.txt",
                "open(Path.home() / 'panel_1.txt')",
                "FILE=ROOT/data/panel_1.txt\necho >> $FILE; cat $FILE",
                "open('ROOT/data/panel_1.txt', 'a+').read()",
                "FILE=ROOT/data/panel_2.txt; cat ${FILE/_2/_1}",
                "FILE=ROOT/data/panel_2.txt; cat ${FILE%_*}_1.txt",
                "Path('ROOT/data/panel_2.txt').with_name('panel_1.txt')",
                "cd; cat panel_1.txt",
                "cat <<END\n# panel: `cat ROOT/data/panel_1.txt`\nEND",
                "cat <<END\nrows # of `cat ROOT/data/panel_1.txt`\nEND",
                "print(f'''\n##panel={open('ROOT/data/panel_1.txt').read()}\n''')",
                "import lab",
                "use Lab::Panel;",
                "perl -MLab::Panel"
            })
    void noticesAnEditOfAFile(String script) throws IOException {
        List<Map<String, Long>> records = recordProvenScript(script);

        writeFile("data/panel_1.txt", "2");
        assertThat(records).noneMatch(this::isCurrent);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cat \"ROOT/data/panel_\"*.txt",
                "cat \"ROOT/data\"/panel_1.txt",
                "open(f'ROOT/data/{name}')",
                "os.path.join(os.environ['REFERENCES'], name)",
                "FILE=ROOT/data/panel_1.txt; cat $(dirname $FILE)/annotation/genes.gtf",
                "cat $(dirname $(command -v sort))/../share/adapters.fa",
                "Path('ROOT/data/panel_2.txt').with_name(f'chr{n}.bed')",
                "Path('ROOT/data/panel_2.txt').with_name('chr' + n)",
                "Path('ROOT/data/panel_2.txt').with_stem(name)",
                "directory, _ = os.path.split('ROOT/data/panel_2.txt')",
                "cat $REFERENCES/$1"
            })
    void computedNameInADirectoryPreventsReuse(String script) throws IOException {
        assertThat(recordScript(script))
                .allMatch(digests -> digests.containsKey(ProgramVersions.UNPROVEN_NAME));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "awk \"\\$5 > $MIN_DEPTH\"",
                "(( depth > sum/MIN_DEPTH ))",
                "print if $depth > $ENV{MIN_DEPTH}",
                "const {MIN_DEPTH} = process.env",
                "name=MIN_DEPTH; echo ${!name}",
                "cat <<END\n##depth=$MIN_DEPTH\nEND"
            })
    void noticesAChangeOfAVariable(String script) throws IOException {
        List<Map<String, Long>> records = recordProvenScript(script);

        variables.put("MIN_DEPTH", "2");
        assertThat(records).noneMatch(this::isCurrent);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# Reads ROOT/data/unrelated.txt\nsort # it's like ROOT/data",
                "echo \"$USER on $HOSTNAME, HOME team\" >&2; sort",
                "echo start >> ROOT/logs/progress.txt",
                "mkdir -p ROOT/logs; sort 2>> \"ROOT/logs/$HOSTNAME.txt\"",
                "LOG=ROOT/logs/progress.txt\necho start >>\"$LOG\"; sort | tee -a ${LOG}",
                "echo start >> \"$LOG_DIRECTORY/progress.txt\"",
                "LOG = 'ROOT/logs/progress.txt'\nwith open(LOG, 'a') as log: log.write(1 / 2)",
                "logging.basicConfig(level=10, filename='ROOT/logs/progress.txt')",
                "open(my $log, '>>', 'ROOT/logs/progress.txt'); s/a/b/; print if /^chr/",
                "open LOG, \">>ROOT/logs/progress.txt\";",
                "$5 ~ /x/ { print $1 / 2 >> \"ROOT/logs/progress.txt\" }",
                "LOGS=ROOT/logs\nLOG=\"$LOGS/progress.txt\"\nmkdir -p \"$LOGS\"; date >> \"$LOG\"",
                "LOG=\"${LOG:-ROOT/logs/progress.txt}\"\necho \"start\">>$LOG",
                "LOG = Path('ROOT/logs/progress.txt')\nLOG.open('a')",
                "my $log = 'ROOT/logs/progress.txt'; open(F, '>>', $log) or die \"$log: $!\";",
                "cd $(dirname $0); sed 's/a.*/é/'",
                "cat $PWD/$1.txt",
                "os.path.dirname(sys.argv[1]); os.listdir('in')",
                "curl https://example.org/home/ $PREFIX/lib ./bin/"
            })
    void ignoresIrrelevantChanges(String script) throws IOException {
        List<Map<String, Long>> records = recordProvenScript(script);

        for (String name :
                List.of("data/unrelated.txt", "logs/progress.txt", "bin/other", "tools/other.py")) {
            writeFile(name, "12");
        }
        variables.putAll(Map.of("HOSTNAME", "second", "USER", "second", "OTHER", "1"));
        assertThat(records).allMatch(this::isCurrent);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tools/settings.json",
                "tools/node_modules/model/index.js",
                "data/panel_1.gtf"
            })
    void noticesAnEditOfAFileThatAnInstalledScriptDerives(String name) throws IOException {
        writeFile(name, "1");
        Path script =
                writeFile(
                        "tools/run.js",
                        "require('./settings'); require('model'); read(argv[2].replace('.txt', '.gtf'))");
        Map<String, Long> digests =
                createDigester("none")
                        .digestPrograms(
                                List.of(script.toString()),
                                List.of(directory + "/data/panel_1.txt"));
        assertThat(isCurrent(digests)).isTrue();

        writeFile(name, "2");
        assertThat(isCurrent(digests)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HERE = Path(__file__).parent\nopen(HERE.parent / 'data' / 'panel_1.txt')",
                "ROOT_PATH = dirname(\n    dirname(__file__)\n)",
                "open(join(dirname(__file__), os.pardir, 'data', 'panel_1.txt'))",
                "BIN=$(dirname \"$0\")\ncat $(dirname \"$BIN\")/data/panel_1.txt",
                "cd \"$(dirname \"$0\")\"\ncd ..\ncat data/panel_1.txt",
                "cd \"$(dirname \"$0\")\"\ncat chr*",
                "cd \"$(dirname \"$0\")\"\ncat chr?.bed",
                "cd \"$(dirname \"$0\")\"\ncat chr$c.bed",
                "HERE=$(dirname \"$0\")\n. \"$HERE/panels.sh\"",
                "HERE=$(dirname $0)\ncat ${HERE%/tools}/data/panel_1.txt",
                "cat ${0%/*/*}/data/panel_1.txt",
                "cat $(git -C $(dirname $0) rev-parse --show-toplevel)/data/panel_1.txt",
                "open(Path(__file__).parent.with_name('data') / 'panel_1.txt')",
                "require('../lib/score')",
                "import { score } from '../lib/score.mjs'",
                "from ..constants import DEPTH"
            })
    void installedScriptThatLeavesOrListsItsDirectoryPreventsReuse(String script)
            throws IOException {
        writeFile("tools/panels.sh", "cat \"$HERE\"/panels/*.bed");

        assertThat(recordInstalledScript("tools/run", script))
                .containsKey(ProgramVersions.UNPROVEN_NAME);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "require('score') | node_modules/score/index.js",
                ". ${0%.sh}.conf | tools/run.conf",
                "Path(__file__).with_suffix('.yaml') | tools/run.yaml",
                "cd $(dirname $0); cat weights | tools/weights",
                "HERE=$(cd $(dirname ${BASH_SOURCE[0]}) && pwd); cat $HERE/weights $1 | tools/weights"
            })
    void noticesAnEditOfAFileThatAnInstalledScriptNames(String script, String name)
            throws IOException {
        writeFile(name, "1");
        Map<String, Long> digests = recordInstalledScript("tools/run", script);
        assertThat(isReusable(digests)).isTrue();

        writeFile(name, "2");
        assertThat(isCurrent(digests)).isFalse();
    }

    private Map<String, Long> recordInstalledScript(String name, String script) throws IOException {
        return createDigester("none")
                .digestPrograms(List.of(writeFile(name, script).toString()), List.of());
    }

    @Test
    @ExpectedToFail("A file that starts with a named prefix can be an input")
    void ignoresItsOwnOutputBesideAPrefix() throws IOException {
        List<Map<String, Long>> records =
                recordProvenScript("PREFIX=ROOT/data/sorted; sort -o $PREFIX.$$");

        writeFile("data/sorted.123", "1");
        assertThat(records).allMatch(this::isCurrent);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "PREFIX=ROOT/data/sample; cat $PREFIX.log | sample.log",
                "MODEL=ROOT/data/panel_1.txt; cat $MODEL.err | panel_1.txt.err",
                "FILE=ROOT/data/panel_1.txt; align -x ${FILE%.txt} | panel_1.1.bt2",
                "align(splitext('ROOT/data/panel_1.txt')[0]) | panel_1.1.bt2"
            })
    void noticesAnEditOfAFileWithADerivedPrefix(String script, String name) throws IOException {
        writeFile("data/" + name, "1");
        List<Map<String, Long>> records = recordProvenScript(script);

        writeFile("data/" + name, "2");
        assertThat(records).noneMatch(this::isCurrent);
    }

    @Test
    void pathInALargeTablePreventsReuse() throws IOException {
        writeFile("config/samples.tsv", "first\tROOT/data/panel_1.txt\n".repeat(50_000));

        computedNameInADirectoryPreventsReuse("cat ROOT/config/samples.tsv");
    }

    @ParameterizedTest
    @CsvSource({"300, 0", "1, 300000000"})
    void tableOfManyOrLargeFilesPreventsReuse(int fileCount, long fileSize) throws IOException {
        StringBuilder table = new StringBuilder();
        for (int index = 0; index < fileCount; index++) {
            Path path = writeFile("data/" + index, "");
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                file.setLength(fileSize);
            }
            table.append(path).append('\n');
        }
        writeFile("config/samples.tsv", table.toString());

        computedNameInADirectoryPreventsReuse("cat ROOT/config/samples.tsv");
    }

    @ParameterizedTest
    @CsvSource({"rs12345, false", "depth=1, true"})
    void limitsTheTotalCodeOfSideFiles(String line, boolean isUnproven) throws IOException {
        for (int index = 0; index < 100; index++) {
            writeFile("side/" + index + ".txt", (line + "\n").repeat(5000));
        }

        Map<String, Long> digests =
                createDigester("side").digestPrograms(List.of("head $1.txt"), List.of());
        assertThat(digests.containsKey(ProgramVersions.UNPROVEN_NAME)).isEqualTo(isUnproven);
    }

    @Test
    @ExpectedToFail("A directory that a configuration file names can be an input")
    void ignoresTheCreationOfAnUnusedDirectory() throws IOException {
        List<Map<String, Long>> records = recordProvenScript("reports: ROOT/data/reports");

        Files.createDirectory(directory.resolve("data/reports"));
        assertThat(records).allMatch(this::isCurrent);
    }

    @Test
    void noticesAnotherModuleDirectory() throws IOException {
        List<Map<String, Long>> records = recordProvenScript("import lab");

        writeFile("python2/lab/__init__.py", "PANEL = 2");
        variables.put("PYTHONPATH", directory + "/python2");
        assertThat(records).noneMatch(this::isCurrent);
    }

    @Test
    void noticesAProgramThatAppearsLater() throws IOException {
        List<Map<String, Long>> records = recordProvenScript("command -v lab-tool || cat");

        writeFile("bin/lab-tool", "1");
        assertThat(records).noneMatch(this::isCurrent);
    }

    @Test
    void permitsReuseWithThousandsOfLocalVariables() throws IOException {
        StringBuilder script = new StringBuilder();
        for (int index = 0; index < 2000; index++) {
            script.append("my $value%d = 1;\n".formatted(index));
        }

        assertThat(recordProvenScript(script.toString())).allMatch(digests -> digests.size() < 10);
    }

    @Test
    void logFileCountsAsAnOutputOnlyIfItIsWritten() throws IOException {
        Path log = writeFile("logs/tool.log", "1");
        ProgramDigester digester = createDigester("none");
        digester.digestPrograms(List.of("cat", "--log=" + log), List.of());
        assertThat(digester.confirmDigests()).containsKey(ProgramVersions.UNPROVEN_NAME);

        digester = createDigester("none");
        digester.digestPrograms(List.of("cat", "--log=" + log), List.of());
        writeFile("logs/tool.log", "12");
        assertThat(digester.confirmDigests()).containsKey("cat").doesNotContainKey(log.toString());
    }

    @Test
    void argumentsOfEachKeyAddNoEntries() {
        Map<String, Long> digests = new HashMap<>();
        for (int index = 100; index < 400; index++) {
            ProgramVersions.addDigests(
                    digests,
                    createDigester("none")
                            .digestPrograms(
                                    List.of("sh", "-c"),
                                    List.of("cat NA%d.sam | sed s/a/b%<d/".formatted(index))));
        }

        assertThat(digests).containsKey("cat");
    }

    @Test
    void scansAScriptThatTheFunctionWrites() throws IOException {
        writeFile("work/generated.sh", "cat ROOT/data/panel_1.txt");

        assertThat(createDigester("none").digestPrograms(List.of("sh"), List.of("generated.sh")))
                .containsKey(directory + "/data/panel_1.txt");
    }

    @ParameterizedTest
    @CsvSource({"job/run.sh, job/run.sh", "run.sh, params.conf", "run.sh, conf/params.conf"})
    void scansAGeneratedTextInASubdirectoryOrBehindAnother(String scriptName, String textName)
            throws IOException {
        writeFile("work/" + scriptName, ". ./" + textName);
        writeFile("work/" + textName, "PANEL=ROOT/data/panel_1.txt");

        assertThat(createDigester("none").digestPrograms(List.of("sh"), List.of(scriptName)))
                .containsKey(directory + "/data/panel_1.txt");
    }

    /** Otherwise every process would add a key, and the stage would exceed their limit. */
    @ParameterizedTest
    @ValueSource(strings = {"sample", "sample.txt"})
    void takesNoWordOfGeneratedRowsForAVariable(String name) throws IOException {
        writeFile("work/" + name, "ACGT\t1\n");
        Map<String, Long> digests =
                createDigester("none").digestPrograms(List.of("wc"), List.of(name));

        writeFile("work/" + name, "TTGA\t1\n");

        assertThat(createDigester("none").digestPrograms(List.of("wc"), List.of(name)))
                .isEqualTo(digests);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sort in > out", "sort ~/panel_1.txt", "sort ROOT/data/*.txt"})
    void takesAGeneratedCommandWithoutAnExtensionForCode(String command) throws IOException {
        Path file = writeFile("work/job", command);

        assertThat(ScriptText.readFile(file, variables, /* isGenerated= */ true).canBeCode())
                .isTrue();
    }

    @Test
    void takesAGeneratedAnnotationForData() throws IOException {
        writeFile("work/genes.gtf", "#!genome-build GRCh38\n" + "1\tgene\n".repeat(400_000));

        assertThat(createDigester("none").digestPrograms(List.of("wc"), List.of("genes.gtf")))
                .doesNotContainKey(ProgramVersions.UNPROVEN_NAME);
    }

    @Test
    void generatedScriptsBeyondTheLimitPreventReuse() throws IOException {
        writeFile("work/first.sh", "wc\n".repeat(400_000));
        writeFile("work/second.sh", "wc\n".repeat(400_000));

        assertThat(
                        createDigester("none")
                                .digestPrograms(List.of("sh"), List.of("first.sh", "second.sh")))
                .containsKey(ProgramVersions.UNPROVEN_NAME);
    }

    @Test
    @ExpectedToFail("A generated file is named only by its full name")
    void scansAGeneratedModuleThatAGeneratedScriptImports() throws IOException {
        writeFile("work/run.py", "import params");
        writeFile("work/params.py", "PANEL = 'ROOT/data/panel_1.txt'");

        assertThat(createDigester("none").digestPrograms(List.of("sh"), List.of("run.py")))
                .containsKey(directory + "/data/panel_1.txt");
    }

    @Test
    @ExpectedToFail("The $0 of awk in double quotes counts as the script's own path")
    void noticesAParentLookupBesideADoubleQuotedAwkProgram() throws IOException {
        List<Map<String, Long>> records =
                recordScript(
                        "FILE=ROOT/data/panel_1.txt\nawk \"{print \\$0}\" $(dirname $FILE)/lib/depth.conf");

        writeFile("data/lib/depth.conf", "2");
        assertThat(records).noneMatch(this::isReusable);
    }

    @ParameterizedTest
    @CsvSource({"vcf, true", "txt, false"})
    void neverOmitsASmallConfigurationBesideGeneratedChunks(String extension, boolean isProven)
            throws IOException {
        List<String> names = new ArrayList<>(List.of("params.conf"));
        writeFile("work/params.conf", "PANEL=ROOT/data/panel_1.txt" + "\n".repeat(60_000));
        for (int index = 0; index < 21; index++) {
            names.add(index + "." + extension);
            writeFile("work/" + names.getLast(), "1\n".repeat(25_000));
        }

        assertThat(createDigester("none").digestPrograms(List.of("wc"), names))
                .containsKey(
                        isProven ? directory + "/data/panel_1.txt" : ProgramVersions.UNPROVEN_NAME);
    }

    /** That directory is deleted with the command, so no later check could find the file. */
    @Test
    void ignoresAnAbsolutePathInsideTheWorkingDirectory() throws IOException {
        Path rows = writeFile("work/rows.txt", "1");
        writeFile("work/list.txt", rows.toString());

        assertThat(createDigester("none").digestPrograms(List.of("wc"), List.of("list.txt")))
                .doesNotContainKeys(rows.toString(), ProgramVersions.UNPROVEN_NAME);
    }

    @Test
    @ExpectedToFail(
            "Small generated text with an operator can be code, whose words can be variables")
    void takesNoWordOfGeneratedJsonForAVariable() throws IOException {
        writeFile("work/rows.txt", "{\"bases\": \"ACGT\"}");
        Map<String, Long> digests =
                createDigester("none").digestPrograms(List.of("wc"), List.of("rows.txt"));

        writeFile("work/rows.txt", "{\"bases\": \"TTGA\"}");

        assertThat(createDigester("none").digestPrograms(List.of("wc"), List.of("rows.txt")))
                .isEqualTo(digests);
    }

    @Test
    @ExpectedToFail("Only a generated script with an extension or a shebang names other files")
    void scansAFileThatAGeneratedMakefileIncludes() throws IOException {
        writeFile("work/Makefile", "include config.mk\nall: $(PANEL)");
        writeFile("work/config.mk", "PANEL=ROOT/data/panel_1.txt");

        assertThat(createDigester("none").digestPrograms(List.of("wc"), List.of("Makefile")))
                .containsKey(directory + "/data/panel_1.txt");
    }

    /** The words of all generated data would exhaust the heap. */
    @Test
    void scansOnlyTheSmallestMebibyteOfGeneratedData() throws IOException {
        writeFile("work/data", "A\t1\n".repeat(150_000));
        writeFile("work/larger", "ROOT/data/panel_2.txt\n" + "A\t1\n".repeat(150_000));
        writeFile("work/params", "ROOT/data/panel_1.txt");

        assertThat(
                        createDigester("none")
                                .digestPrograms(
                                        List.of("align"), List.of("data", "larger", "params")))
                .containsKey(directory + "/data/panel_1.txt")
                .doesNotContainKey(directory + "/data/panel_2.txt");
    }

    @ParameterizedTest
    @CsvSource({
        "params.conf, REFERENCE=ROOT/data/panel_1.txt",
        "params.yaml, reference: ROOT/data/panel_1.txt",
        "files.txt, ROOT/data/panel_1.txt"
    })
    void scansATextThatTheFunctionWrites(String name, String content) throws IOException {
        writeFile("work/" + name, content);
        writeFile("side/main.sh", "align " + name);

        assertThat(createDigester("none").digestPrograms(List.of("align"), List.of(name)))
                .containsKey(directory + "/data/panel_1.txt");
        assertThat(createDigester("side").digestPrograms(List.of("./main.sh"), List.of()))
                .containsKey(directory + "/data/panel_1.txt");
    }

    @Test
    @ExpectedToFail("The system calls of a command are not traced")
    void noticesAPathThatNoTextContains() throws IOException {
        String reversedPath =
                new StringBuilder(directory + "/data/panel_1.txt").reverse().toString();
        List<Map<String, Long>> records =
                recordProvenScript("cat $(echo %s | rev)".formatted(reversedPath));

        writeFile("data/panel_1.txt", "2");
        assertThat(records).noneMatch(this::isCurrent);
    }

    @Test
    void noticesAPathBeyondTheFirstMebibyteOfATable() throws IOException {
        writeFile("config/samples.tsv", "first\t1\n".repeat(200_000) + "ROOT/data/panel_1.txt\n");
        List<Map<String, Long>> records = recordScript("cat $(tail -1 ROOT/config/samples.tsv)");

        writeFile("data/panel_1.txt", "2");
        assertThat(records).noneMatch(this::isReusable);
    }

    /** The scan reads blocks of 1 MiB, the first of which overlaps the first MiB of the table. */
    @ParameterizedTest
    @ValueSource(ints = {(1 << 20) - 10, (2 << 20) - 4098, (2 << 20) - 4094, (2 << 20) - 4093})
    void pathAtABlockBoundaryOfATablePreventsReuse(int offset) throws IOException {
        writeFile("side/samples.tsv", "\n".repeat(offset) + "ROOT/data/panel_1.txt");

        assertThat(createDigester("side").digestPrograms(List.of("samples.tsv"), List.of()))
                .containsKey(ProgramVersions.UNPROVEN_NAME);
    }

    @Test
    void permitsReuseWithALargeTableWithoutPaths() throws IOException {
        String rows = "rs1\t0/1\tN/A\t12/05/2020\thttps://example.org/usr/1\n".repeat(100_000);
        writeFile("side/sites.tsv", rows);
        writeFile("config/sites.tsv", rows);

        assertThat(recordScript("cat ROOT/config/sites.tsv")).allMatch(this::isReusable);
    }

    @Test
    void hugeTablePreventsReuse() throws IOException {
        Path table = writeFile("side/sites.tsv", "rs1\n".repeat(300_000));
        try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
            file.setLength(5L << 30);
        }

        assertThat(createDigester("side").digestPrograms(List.of("sites.tsv"), List.of()))
                .containsKey(ProgramVersions.UNPROVEN_NAME);
    }

    @ParameterizedTest
    @CsvSource({"tool.log, false", "progress.txt, true"})
    void newLogCountsAsAnOutputOnlyIfItIsNotRead(String readName, boolean isReusable)
            throws IOException {
        ProgramDigester digester = createDigester("none");
        digester.digestPrograms(List.of("cat", directory + "/logs/tool.log"), List.of());
        writeFile("logs/tool.log", "1");
        assertThat(directory.resolve("logs").resolve(readName)).hasContent("1");

        assertThat(isReusable(digester.confirmDigests())).isEqualTo(isReusable);
    }

    @Test
    void replacedLogPreventsReuse() throws IOException {
        Path log = writeFile("logs/sequencer.log", "1");
        ProgramDigester digester = createDigester("none");
        digester.digestPrograms(List.of("cat", log.toString()), List.of());
        Files.move(log, log.resolveSibling("sequencer.log.1"));
        writeFile("logs/sequencer.log", "12");

        assertThat(isReusable(digester.confirmDigests())).isFalse();
    }

    @Test
    void noticesALogInputThatAnotherProcessWrites() throws IOException {
        Path log = writeFile("logs/sequencer.log", "1");
        ProgramDigester digester = createDigester("none");
        digester.digestPrograms(List.of("cat", log.toString()), List.of());
        writeFile("logs/sequencer.log", "12");
        assertThat(log).hasContent("12");
        Map<String, Long> digests = digester.confirmDigests();

        writeFile("logs/sequencer.log", "123");
        assertThat(isReusable(digests)).isFalse();
    }

    @Test
    @ExpectedToFail("A script's own location and a wildcard are matched independently")
    void ignoresAWildcardThatIsUnrelatedToTheScriptDirectory() throws IOException {
        writeFile("tools/lib.sh", "COUNT=1");

        assertThat(recordScript(". \"$(dirname \"$0\")/lib.sh\"\nOUT=out; cat \"$OUT/$1.txt\""))
                .allMatch(this::isReusable);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"index\":\"ROOT/data/panel\"}", "index: ROOT/data/panel"})
    void noticesAPrefixInAConfigurationOfSeveralKibibytes(String mapping) throws IOException {
        writeFile("config/site.conf", mapping + "\n".repeat(8000));
        List<Map<String, Long>> records = recordScript("align ROOT/config/site.conf");

        writeFile("data/panel_1.txt", "2");
        assertThat(records).noneMatch(this::isReusable);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'{print $0}'", "'{n++; print $0}'", "-F',' -v key=$1 '{print $0}'"})
    void noticesADerivedDirectoryBesideTheRecordVariableOfAwk(String arguments) throws IOException {
        checkDerivedFileIsCovered(
                "FASTA=ROOT/data/panel_1.txt\nawk %s $(dirname $FASTA)/share/genes.gtf"
                        .formatted(arguments));
    }

    @Test
    void noticesTheDirectoryOfAProgramInAVariable() throws IOException {
        assertThat(writeFile("data/trim", "#!/bin/sh").toFile().setExecutable(true)).isTrue();
        checkDerivedFileIsCovered("TOOL=ROOT/data/trim\ncat $(dirname $TOOL)/share/genes.gtf");
    }

    private void checkDerivedFileIsCovered(String script) throws IOException {
        writeFile("data/share/genes.gtf", "1");
        List<Map<String, Long>> records = recordScript(script);

        writeFile("data/share/genes.gtf", "2");
        assertThat(records).noneMatch(this::isReusable);
    }

    @Test
    @ExpectedToFail("A file with the stem of a named one can be an input, so it is hashed")
    void ignoresAnUnreadFileWithTheStemOfANamedOne() throws IOException {
        writeFile("data/S0.vcf", "1");
        writeFile("data/S0_R1.fastq", "1");
        List<Map<String, Long>> records = recordProvenScript("basename ROOT/data/S0.vcf .vcf");

        writeFile("data/S0_R1.fastq", "2");
        assertThat(records).allMatch(this::isCurrent);
    }

    @Test
    @ExpectedToFail("The stem of a named file also matches a directory")
    void permitsReuseBesideADirectoryWithTheStemOfANamedFile() throws IOException {
        writeFile("data/hg38.fa", "1");
        writeFile("data/hg38_star_index/SA", "1");

        assertThat(recordScript("NAME=${1%.*}; cat ROOT/data/hg38.fa")).allMatch(this::isReusable);
    }

    private boolean isReusable(Map<String, Long> digests) {
        return !digests.containsKey(ProgramVersions.UNPROVEN_NAME) && isCurrent(digests);
    }

    private List<Map<String, Long>> recordProvenScript(String script) throws IOException {
        List<Map<String, Long>> records = recordScript(script);
        assertThat(records)
                .noneMatch(digests -> digests.containsKey(ProgramVersions.UNPROVEN_NAME))
                .allMatch(this::isCurrent);
        return records;
    }

    private List<Map<String, Long>> recordScript(String script) throws IOException {
        writeFile("side/main.sh", "source ./steps");
        writeFile("side/steps", script);
        Path installedScript = writeFile("tools/steps", script);
        return List.of(
                createDigester("none")
                        .digestPrograms(List.of(Files.readString(installedScript)), List.of()),
                createDigester("side").digestPrograms(List.of("./main.sh"), List.of()),
                createDigester("none")
                        .digestPrograms(List.of(installedScript.toString()), List.of()));
    }

    private ProgramDigester createDigester(String sideFileDirectoryName) {
        return new ProgramDigester(
                directory.resolve("work"),
                new SideFileIndex(),
                directory.resolve(sideFileDirectoryName),
                new CommandEnvironment(variables));
    }

    private boolean isCurrent(Map<String, Long> digests) {
        return ExternalValues.digestValues(digests.keySet(), new CommandEnvironment(variables))
                .equals(digests);
    }

    private Path writeFile(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, content.replace("ROOT", directory.toString()));
    }
}
