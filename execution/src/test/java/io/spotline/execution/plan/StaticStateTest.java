package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.StageIdentity;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The branch "a" calls a library, and the argument {@code sheet} adds another branch. */
class StaticStateTest {
    @TempDir Path directory;

    private Path buildJar(String members, String setup, String expression) throws Exception {
        return EditedJobs.buildJar(
                directory,
                members,
                """
                String sheet = pipeline.getArgument("sheet");
                %s
                pipeline.scatter(List.of(sheet.split(",")), name -> name, String.class,
                        name -> pipeline.range(1).map(String.class, _ -> name + %s)).writeText("out", line -> line);
                """
                        .formatted(
                                setup.replace("Library", "com.vendor.library.Library"),
                                expression.replace("Library", "com.vendor.library.Library")),
                "1");
    }

    private static StageIdentity identifyBranch(Path jar, String sheet) throws Exception {
        return identifyBranches(jar, sheet).getFirst();
    }

    private static List<StageIdentity> identifyBranches(Path jar, String sheet) throws Exception {
        try (ObjectStore store = ObjectStores.createDefault();
                LoadedJob job =
                        JobLoader.loadJob(
                                jar,
                                "org.example.Edited",
                                new DefinitionContext.Client(
                                        Map.of("sheet", sheet), store, true))) {
            return job.getStageGraph().getBranchesList().stream().map(Branch::getIdentity).toList();
        }
    }

    @Test
    void identityDoesNotDependOnTheIndexOfASharedDataset() throws Exception {
        Path jar =
                EditedJobs.buildJar(
                        directory,
                        "",
                        """
                        if (pipeline.getArgument("sheet").equals("extra")) pipeline.range(7).writeText("extra", String::valueOf);
                        var table = pipeline.range(5).keyByLong(row -> row).broadcast();
                        pipeline.scatter(List.of("a"), name -> name, Long.class,
                                _ -> pipeline.range(9).keyByLong(row -> row).semiJoin(table)).writeText("out", row -> "");
                        """,
                        "1");

        assertThat(identifyBranch(jar, "extra")).isEqualTo(identifyBranch(jar, ""));
    }

    /** Other threads identify the later branches of a large scatter. */
    @Test
    void identityDoesNotDependOnTheIndexOfItsBranch() throws Exception {
        Path jar = buildJar("", "", "Library.getValue()");
        List<String> names = IntStream.range(0, 7000).mapToObj(index -> "s" + index).toList();

        List<StageIdentity> identities = identifyBranches(jar, String.join(",", names));

        assertThat(Set.copyOf(identities)).hasSameSizeAs(names);
        assertThat(identifyBranches(jar, String.join(",", names.reversed())))
                .isEqualTo(identities.reversed());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
            '' | ''
            '' | Library.describeObject(sheet);
            '' | Library.callback = System.err;
            static void setOption() { java.security.Security.setProperty("edited.value", "unused"); } | ''
            '' | java.util.logging.Logger.getLogger("edited").fine(java.net.URI.create(sheet).getPath());
            '' | callUnchecked(() -> java.security.MessageDigest.getInstance("MD5")).digest(sheet.getBytes());
            '' | callUnchecked(() -> String.class.getMethod("length").invoke(sheet));
            '' | Library.setting = 3; Library.callback = new ArrayList<>(List.of("fixed"));
            static { com.vendor.library.Library.callback = new Mapper(null); } | ''
            static final org.slf4j.Logger LOG = org.slf4j.LoggerFactory.getLogger(Edited.class); | LOG.info(Library.describeObject(sheet));
            static class Unused { static long value = System.nanoTime(); } | Library.describeObject(Unused.class);
            """)
    void anotherSheetKeepsTheIdentity(String members, String setup) throws Exception {
        Path jar = buildJar(members, setup, "Library.getValue()");
        StageIdentity identity = identifyBranch(jar, "a");

        assertThat(identity.hasStaticStateDigest()).isTrue();
        assertThat(identifyBranch(jar, "a,b").getStaticStateDigest())
                .isEqualTo(identity.getStaticStateDigest());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
            '' | Library.setting = sheet.length(); | Library.getValue()
            '' | var list = new ArrayList<String>(); Library.callback = list; list.add(sheet); | Library.getValue()
            '' | Library.callback = (Supplier<String>) () -> sheet; | Library.getValue()
            static class Limits { static int value; } | Limits.value = sheet.length(); | callUnchecked(() -> Library.callByName("org.example.Edited$Limits"))
            static final List<String> NAMES = new ArrayList<>(); static { com.vendor.library.Library.callback = NAMES; } | NAMES.add(sheet); | Library.getValue()
            """)
    void sheetInAStaticFieldChangesTheDigest(String members, String setup, String expression)
            throws Exception {
        Path jar = buildJar(members, setup, expression);
        StageIdentity identity = identifyBranch(jar, "a");

        assertThat(identity.hasStaticStateDigest()).isTrue();
        assertThat(identifyBranch(jar, "a")).isEqualTo(identity);
        assertThat(identifyBranch(jar, "a,b").getStaticStateDigest())
                .isNotEqualTo(identity.getStaticStateDigest());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
            '' | Library.callback = new Mapper(sheet); | Library.getValue()
            '' | Library.callback = pipeline; | Library.getValue()
            '' | '' | Library.getValue() + pipeline.getArgument("sheet")
            static native void storeSheet(String sheet); | '' | Library.getValue()
            """)
    void stateThatCannotBeReadHasNoDigest(String members, String setup, String expression)
            throws Exception {
        StageIdentity identity = identifyBranch(buildJar(members, setup, expression), "a");

        assertThat(identity.getOpaqueOperatorName()).isNotEmpty();
        assertThat(identity.hasStaticStateDigest()).isFalse();
    }

    /** A function can read such state without a call that reveals it, so this one makes none. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "java.security.Security.setProperty(\"edited.value\", sheet);",
                "Library.setOption(sheet);",
                "Map.of(\"edited.value\", sheet).forEach(java.security.Security::setProperty);",
                "callUnchecked(() -> java.security.Security.class.getMethod(\"setProperty\", String.class, String.class).invoke(null, \"edited.value\", sheet));",
                "((Map<Object, Object>) java.security.Security.getProvider(\"SUN\")).put(\"edited.value\", sheet);",
                "java.util.logging.Logger.getLogger(\"edited\").setLevel(java.util.logging.Level.parse(\"\" + sheet.length()));",
                "callUnchecked(() -> org.slf4j.Logger.class.getMethod(\"setLevel\", String.class).invoke(null, sheet));",
                "org.slf4j.Logger.setLevel(sheet);"
            })
    void globalStateMakesEveryOperatorDependOnTheArguments(String setup) throws Exception {
        StageIdentity identity = identifyBranch(buildJar("", setup, "1"), "a");

        assertThat(identity.getOpaqueOperatorName()).isNotEmpty();
        assertThat(identity.getUnknownOperatorName()).isEmpty();
        assertThat(identity.hasStaticStateDigest()).isFalse();
    }
}
