package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.StageIdentity;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares the stage identities of two jars that differ in the text that replaces EDIT. */
class StageEditTest {
    private final TimeZone defaultZone = TimeZone.getDefault();

    @TempDir Path directory;

    @AfterEach
    void restoreJvmSettings() {
        TimeZone.setDefault(defaultZone);
        System.clearProperty("edited.value");
        System.clearProperty("edited.word");
    }

    private List<StageIdentity> identifyStages(String members, String definition, String edit)
            throws Exception {
        return identifyStages(EditedJobs.buildJar(directory, members, definition, edit));
    }

    private static List<StageIdentity> identifyStages(Path jar) throws Exception {
        try (LoadedJob job = JobLoader.loadJob(jar, "org.example.Edited", Map.of())) {
            return job.getStageGraph().getStageIdentitiesList();
        }
    }

    private void checkEditPreventsReuse(String members, String definition) throws Exception {
        List<StageIdentity> edited = identifyStages(members, definition, "2");
        if (edited.stream().allMatch(stage -> stage.getUnknownOperatorName().isEmpty())) {
            assertThat(edited).isNotEqualTo(identifyStages(members, definition, "1"));
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    '' | .pipe(Command.create("echo", EDIT), line -> line) | "a, b" | "a", "b"
                    '' | .pipe(Command.create(EDIT), line -> line) | "a", "" | "a, "
                    Map.of(EDIT).forEach((name, value) -> System.setProperty("edited." + name, value)); | '' | "value", "1, edited.word=2" | "value", "1", "word", "2"
                    """)
    void regroupedTextChangesTheIdentity(
            String setup, String operator, String originalText, String editedText)
            throws Exception {
        String definition =
                setup
                        + "pipeline.range(1).map(String.class, row -> \"\")%s.writeText(\"out\", line -> line);"
                                .formatted(operator);
        List<StageIdentity> original = identifyStages("", definition, originalText);
        restoreJvmSettings();

        assertThat(identifyStages("", definition, editedText)).isNotEqualTo(original);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rows.sortByLong(row -> row)",
                "rows.limit(3).mapWithIndex(Long.class, (index, row) -> index)",
                "pipeline.range(9).keyByLong(row -> row).semiJoin(rows.keyByLong(row -> row).broadcast())"
            })
    void earlierUnrelatedOperatorKeepsTheIdentities(String dataset) throws Exception {
        String definition =
                "EDIT var rows = pipeline.range(5); %s.writeText(\"out\", row -> \"\");"
                        .formatted(dataset);

        assertThat(
                        identifyStages(
                                "",
                                definition,
                                "pipeline.range(7).writeText(\"extra\", String::valueOf);"))
                .extracting(StageIdentity::getPlanDigest)
                .containsAll(
                        identifyStages("", definition, "").stream()
                                .map(StageIdentity::getPlanDigest)
                                .toList());
    }

    /** With bad records allowed, a CSV file has other splits. */
    @Test
    void allowingBadRecordsChangesThePlanDigestOfReadCsv() throws Exception {
        String members = "record Row(String name) {}";
        String definition =
                "EDIT pipeline.readCsv(\"/rows.csv\", Row.class, CsvOptions.DEFAULT).writeText(\"out\", Row::name);";

        assertThat(identifyStages(members, definition, "pipeline.allowBadRecords(1, \"bad\");"))
                .extracting(StageIdentity::getPlanDigest)
                .doesNotContain(identifyStages(members, definition, "").getFirst().getPlanDigest());
    }

    /** Without EDIT in a row, the resource and the library differ. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    '' | var base = new Properties(); base.put("key", "EDIT"); var value = new Properties(base); | value.getProperty("key")
                    '' | var value = ByteBuffer.allocate(8).putLong(EDIT); | value.getLong(0)
                    '' | var value = new HashMap<>(Map.of(EDIT, "a", 3 - EDIT, "b")).values(); | value
                    '' | var value = new CopyOnWriteArraySet<>(List.of(EDIT, 3 - EDIT)); | value
                    static class Bits extends BitSet {} | var value = new Bits(); value.set(EDIT); | value
                    static class Holder { transient long number; } | var value = new Holder(); value.number = EDIT; | value.number
                    static final DecimalFormat FORMAT = new DecimalFormat("0"); static { FORMAT.setMultiplier(EDIT); } | '' | FORMAT.format(1)
                    static { System.setProperty("edited.value", "EDIT"); } | '' | System.getProperty("edited.value")
                    static class Score implements LongSupplier { public long getAsLong() { return EDIT; } } | Class<Score> type = Score.class; | callUnchecked(() -> type.getDeclaredConstructor().newInstance()).getAsLong()
                    static class Score { public static long getScore() { return EDIT; } } | '' | callUnchecked(() -> Class.forName("org.example.Edited$Score").getMethod("getScore").invoke(null))
                    '' | '' | callUnchecked(() -> Edited.class.getResourceAsStream("/value.txt").read())
                    static class Row implements java.io.Serializable { long fieldEDIT; } | '' | callUnchecked(() -> { var bytes = new java.io.ByteArrayOutputStream(); new java.io.ObjectOutputStream(bytes).writeObject(new Row()); return bytes; })
                    '' | '' | com.vendor.library.Library.getValue()
                    '' | com.vendor.library.Library.setting = EDIT; | com.vendor.library.Library.getValue()
                    """)
    void editOfWhatAFunctionReachesPreventsReuse(String members, String setup, String expression)
            throws Exception {
        checkEditPreventsReuse(
                members,
                setup + "pipeline.range(1).writeText(\"out\", _ -> \"\" + " + expression + ");");
    }

    /** Without EDIT in a row, the library's dependency differs. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    static final DateTimeFormatter FORMAT = new DateTimeFormatterBuilder().appendInstant(EDIT).toFormatter(); | '' | FORMAT.format(Instant.EPOCH)
                    '' | var format = new DateTimeFormatterBuilder().appendText(java.time.temporal.ChronoField.YEAR, Map.of(1970L, "EDIT")).toFormatter(); | format.format(LocalDate.EPOCH)
                    '' | var logger = java.util.logging.Logger.getLogger("EDIT"); | logger.getName()
                    '' | var logger = System.getLogger("EDIT"); | logger.getName()
                    '' | java.security.Security.setProperty("edited.value", "EDIT"); | java.security.Security.getProperty("edited.value")
                    '' | TimeZone.setDefault(new SimpleTimeZone(EDIT, "Lab")); | new Date(0)
                    '' | var zone = TimeZone.getTimeZone("Asia/Tokyo"); zone.setRawOffset(EDIT); TimeZone.setDefault(zone); | new Date(0)
                    public static long getScore() { return EDIT; } | '' | com.vendor.library.Library.describeObject(Edited.class)
                    public static String label = "EDIT"; | '' | com.vendor.library.Library.describeObject(Edited.class)
                    @Deprecated(since = "EDIT") int minimum; | '' | com.vendor.library.Library.describeObject(this)
                    static class Rule { static final int LIMIT = EDIT; } | '' | com.vendor.library.Library.describeObject(Rule.class)
                    static class Rule { static int limit; } | Rule.limit = EDIT; | com.vendor.library.Library.describeObject(Rule.class)
                    public long getScore() { return EDIT; } | com.vendor.library.Library.callback = this; | com.vendor.library.Library.getValue()
                    static class Rule { static long getScore() { return EDIT; } } | com.vendor.library.Library.callback = Rule.class; | com.vendor.library.Library.getValue()
                    static class Plugin { long getScore() { return limit; } } static long limit; | limit = EDIT; | com.vendor.library.Library.getValue()
                    static class Plugin { static long limit = EDIT; long getScore() { return limit; } } | '' | com.vendor.library.Library.getValue()
                    '' | '' | com.vendor.library.Library.getLinkedValue()
                    """)
    void editChangesTheIdentityOfAComparableStage(String members, String setup, String expression)
            throws Exception {
        String definition =
                setup + "pipeline.range(1).writeText(\"out\", _ -> \"\" + " + expression + ");";
        StageIdentity original = identifyStages(members, definition, "1").getFirst();

        assertThat(original.getUnknownOperatorName()).isEmpty();
        assertThat(identifyStages(members, definition, "1")).containsExactly(original);
        assertThat(identifyStages(members, definition, "2")).doesNotContain(original);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    '' | new ArrayList<EDIT>() {} | Double | Long
                    static class Call { int ploidy = EDIT; } | new ArrayList<Call[]>() {} | 1 | 2
                    static class Box<L> { class Item { int ploidy = EDIT; } Object item = new Item(); } | new ArrayList<Box<Long>.Item>() {} | 1 | 2
                    static class Box<T> { T value; } static class Call extends Box<EDIT> {} | Call.class | Double | Long
                    static class Call { void setValues(List<EDIT> values) {} } | Call.class | Double | Long
                    static class Call { EDIT int getDepth() { return 3; } } | Call.class | '' | public
                    EDIT static class Call {} | Call.class | '' | protected
                    static class Call { int ploidy = EDIT; } interface Site { void setCall(Call call); } | Site.class | 1 | 2
                    static class Call { int ploidy = EDIT; } @Subtype(name = "DEL", value = Call.class) interface Site {} | Site.class | 1 | 2
                    static final class Call implements Site { int ploidy = EDIT; } sealed interface Site {} | Site.class | 1 | 2
                    static class Call { int ploidy = EDIT; } | new Call[0].getClass() | 1 | 2
                    static class Call { int ploidy = EDIT; } | new Call[0][0].getClass() | 1 | 2
                    static class Settings { int limit = EDIT; } | "Settings" | 1 | 2
                    """)
    void editOfADeclarationThatALibraryCanReadChangesTheIdentity(
            String members, String argument, String originalText, String editedText)
            throws Exception {
        // Own code instantiates Call, so it does not count as a plugin of the library.
        String allMembers =
                """
                @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)
                @interface Subtype { String name(); Class<?> value(); }
                """
                        + members
                        + (members.contains("Call")
                                ? "static class Unused { static Object call = new Call(); }"
                                : "");
        String definition =
                "pipeline.range(1).writeText(\"out\", _ -> com.vendor.library.Library.describeObject(%s));"
                        .formatted(argument);
        StageIdentity original = identifyStages(allMembers, definition, originalText).getFirst();

        assertThat(original.getUnknownOperatorName()).isEmpty();
        assertThat(identifyStages(allMembers, definition, originalText)).containsExactly(original);
        assertThat(identifyStages(allMembers, definition, editedText)).doesNotContain(original);
    }

    @Test
    void referenceToAnotherMethodOfObjectChangesTheIdentity() throws Exception {
        String definition =
                """
                Function<Object, Object> function = Object::EDIT;
                pipeline.range(1).writeText("out", value -> "" + function.apply(value));
                """;

        assertThat(identifyStages("", definition, "toString"))
                .isNotEqualTo(identifyStages("", definition, "getClass"));
    }

    @Test
    void initializerOfAnUnusedClassDoesNotRun() throws Exception {
        Path marker = directory.resolve("initialized");
        String members =
                """
                static class Uploader {
                    static final String TOKEN = "" + new java.io.File("EDIT").mkdir();
                    String getToken() { return TOKEN; }
                }
                """;
        String definition =
                "pipeline.range(1).writeText(\"out\", _ -> \"\" + com.vendor.library.Library.getValue());";

        assertThat(
                        identifyStages(members, definition, marker.toString())
                                .getFirst()
                                .getUnknownOperatorName())
                .isEmpty();
        assertThat(marker).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    sealed interface Aligner {} | 0
                    sealed interface Aligner {} | com.vendor.library.Library.getValue()
                    interface Aligner { default void copyTo(Gpu target) {} } | 0
                    interface Aligner {} | new Gpu[0].length + com.vendor.library.Library.getValue()
                    """)
    void initializerOfAClassThatIsOnlyNamedDoesNotRun(String declaration, String expression)
            throws Exception {
        Path marker = directory.resolve("initialized");
        String members =
                """
                record Cpu() implements Aligner {}
                record Gpu() implements Aligner {
                    static final String DEVICE = "" + new java.io.File("EDIT").mkdir();
                    public String toString() { return DEVICE; }
                }
                """;
        String definition =
                "Aligner aligner = new Cpu(); pipeline.range(1).writeText(\"out\", _ -> \"\" + aligner + %s);"
                        .formatted(expression);

        StageIdentity identity =
                identifyStages(members + declaration, definition, marker.toString()).getFirst();

        assertThat(identity.getUnknownOperatorName()).isEmpty();
        assertThat(marker).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    static class Limits { EDIT } | var limits = new Limits();
                    EDIT | var limits = this;
                    """)
    void renamedFieldsChangeTheIdentity(String members, String setup) throws Exception {
        String definition =
                setup + "pipeline.range(1).writeText(\"out\", _ -> \"\" + limits.minDepth);";

        assertThat(identifyStages(members, definition, "int minDepth = 10, strictDepth = 20;"))
                .isNotEqualTo(
                        identifyStages(members, definition, "int lowDepth = 10, minDepth = 20;"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    static final Set<String> ALL = new HashSet<>(); | Set<String> samples = EDIT == 1 ? new HashSet<>() : ALL; | (samples == ALL)
                    '' | int[] row = {0}; int[][] matrix = {row, EDIT == 1 ? row : row.clone()}; | ++matrix[0][0] + matrix[1][0]
                    record Cell(int[] row) {} | int[][] rows = {{0}, {0}}; var cells = List.of(new Cell(rows[0]), new Cell(rows[1]), new Cell(rows[EDIT - 1])); | cells.indexOf(cells.get(2))
                    '' | int[][] rows = {{0}, {0}}; var table = Map.of("a", rows[0], "b", rows[1], "c", rows[EDIT - 1]); | (table.get("a") == table.get("c"))
                    static final ThreadLocal<Long> FIRST = new ThreadLocal<>(), SECOND = EDIT == 1 ? FIRST : new ThreadLocal<>(); | '' | (FIRST == SECOND)
                    """)
    void editOfAliasingChangesTheIdentity(String members, String setup, String expression)
            throws Exception {
        editChangesTheIdentityOfAComparableStage(members, setup, expression);
    }

    static List<String> listLoggerDeclarations() {
        String declaration =
                "static final org.slf4j.Logger LOG = org.slf4j.LoggerFactory.getLogger(Edited.class);";
        return List.of(declaration, EditedJobs.convertToLog4j(declaration));
    }

    @ParameterizedTest
    @MethodSource("listLoggerDeclarations")
    void loggerNameChangesTheIdentity(String declaration) throws Exception {
        String members = declaration.replace("Edited.class", "EDIT.class");
        String definition = "pipeline.range(1).writeText(\"out\", _ -> LOG.getName());";

        assertThat(identifyStages(members, definition, "Long"))
                .isNotEqualTo(identifyStages(members, definition, "String"));
    }

    @ParameterizedTest
    @MethodSource("listLoggerDeclarations")
    void addedFilterKeepsTheIdentityOfAStageThatLogs(String members) throws Exception {
        String definition =
                """
                pipeline.range(1).map(Long.class, value -> { LOG.info("row"); return value; })
                        .keyByLong(value -> value).getValues() EDIT
                        .writeText("out", value -> "" + value);
                """;
        StageIdentity original = identifyStages(members, definition, "").getFirst();

        assertThat(original.getUnknownOperatorName()).isEmpty();
        assertThat(identifyStages(members, definition, ".filter(value -> value > 0)"))
                .startsWith(original);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Random", "SplittableRandom"})
    void editOfASeedPreventsReuse(String generatorName) throws Exception {
        checkEditPreventsReuse(
                "",
                "var random = new %s(EDIT); pipeline.range(1).writeText(\"out\", _ -> \"\" + random.nextLong());"
                        .formatted(generatorName));
    }

    @Test
    void enumConstantOfTheJdkCountsByItsName() throws Exception {
        String definition =
                "var unit = TimeUnit.EDIT; pipeline.range(1).writeText(\"out\", _ -> \"\" + unit);";
        StageIdentity identity = identifyStages("", definition, "DAYS").getFirst();

        assertThat(identity.getUnknownOperatorName()).isEmpty();
        assertThat(identifyStages("", definition, "HOURS")).doesNotContain(identity);
    }

    @Test
    void editOfTheRecordOfAnInputFormatPreventsReuse() throws Exception {
        checkEditPreventsReuse(
                "record Site(long depth) { Site { depth += EDIT; } }",
                """
                pipeline.read("/input", pipeline.createTsvFormat(Site.class, TsvOptions.DEFAULT), String.class,
                                _ -> (site, output) -> output.emit("" + site.depth()))
                        .writeText("out", line -> line);
                """);
    }

    @Test
    void fusionOfTheOtherInputPreventsReuse() throws Exception {
        checkEditPreventsReuse(
                """
                static KeyedDataset<Long, Long> scaleValues(KeyedDataset<Long, Long> input) {
                    return input.groupByKey(Long.class, (key, values, output) -> output.emit(key))
                            .keyBy(Long.class, Long::valueOf).withUnchangedKeys();
                }
                """,
                """
                var left = pipeline.range(1).keyBy(Long.class, Long::valueOf);
                var right = pipeline.range(1).keyBy(Long.class, Long::valueOf);
                if (EDIT == 1) left = scaleValues(left); else right = scaleValues(right);
                left.coGroup(right, Long.class, (key, first, second, output) -> output.emit(key))
                        .writeText("out", value -> "" + value);
                """);
    }

    @Test
    void orderOfALookupTableChangesTheStageOfTheLookup() throws Exception {
        String members = "record Rank(EDIT long score) {}";
        String definition =
                """
                var table = pipeline.range(2).keyBy(Long.class, value -> 0L)
                        .orderValuesBy(Rank.class, value -> null);
                pipeline.range(1).flatMapWithLookup(table, Long.class,
                                (key, lookup, output) -> output.emit(lookup.getFirst(key)))
                        .writeText("out", value -> "" + value);
                """;

        assertThat(identifyStages(members, definition, "@Descending").getLast())
                .isNotEqualTo(identifyStages(members, definition, "").getLast());
    }

    @Test
    void editOfTheLastFunctionKeepsTheIdentityOfAStageThatCallsALibrary() throws Exception {
        String definition =
                """
                pipeline.range(1).map(Long.class, _ -> com.vendor.library.Library.getValue())
                        .keyByLong(value -> value).getValues()
                        .writeText("out", value -> value + "EDIT");
                """;
        checkEditKeepsFirstStage("", definition);
    }

    @Test
    void editOfAnUncalledInstanceMethodOfTheJobKeepsTheIdentity() throws Exception {
        checkEditKeepsFirstStage(
                "long getKey(long value) { return value; } String formatRow(long value) { return \"EDIT\"; }",
                "pipeline.range(1).keyByLong(this::getKey).getValues().writeText(\"out\", this::formatRow);");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    long getScore() { return getWeight(); } long getWeight() { return EDIT; } | '' | getScore()
                    public String toString() { return "EDIT"; } | '' | this
                    long getScore() { return 0; } static class Derived extends Edited { long getScore() { return EDIT; } } | Edited job = new Derived(); | job.getScore()
                    static class Other implements Job, LongSupplier { public void define(Pipeline pipeline) {} public long getAsLong() { return EDIT; } } | LongSupplier job = new Other(); | job.getAsLong()
                    """)
    void editOfAReachableInstanceMethodOfAJobChangesTheIdentity(
            String members, String setup, String expression) throws Exception {
        editChangesTheIdentityOfAComparableStage(members, setup, expression);
    }

    @ParameterizedTest
    @ValueSource(strings = {"countByKey(", "aggregateByKey(Long.class, value -> value, Long::sum,"})
    void editOfTheResultRecordKeepsTheIdentityOfTheCombiner(String aggregation) throws Exception {
        checkEditKeepsFirstStage(
                "record Total(long key, long countEDIT) {}",
                "pipeline.range(1).keyByLong(value -> value).%s Total.class, Total::new).writeTsv(\"out\");"
                        .formatted(aggregation));
    }

    /** No function refers to Sum, so only its codec does. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "record Sum(long valueEDIT) {}",
                "record Sum(long value) { Sum { value += EDIT; } }"
            })
    void editOfTheAccumulatorChangesTheIdentityOfTheCombiner(String members) throws Exception {
        String definition =
                """
                Function<Long, Object> create = _ -> null;
                pipeline.range(1).keyByLong(value -> value)
                        .aggregateByKey((Class<Object>) (Class<?>) Sum.class, create, (left, _) -> left, Sum.class, (_, sum) -> (Sum) sum)
                        .writeTsv("out");
                """;

        assertThat(identifyStages(members, definition, "2").getFirst())
                .isNotEqualTo(identifyStages(members, definition, "1").getFirst());
    }

    /** Stage 1 partitions the table, stage 4 has the first join, and stage 7 the second. */
    @ParameterizedTest
    @CsvSource({"EDIT, 0, 0, false", "0, EDIT, 0, false", "0, 0, EDIT, true"})
    void sharedTableDependsOnlyOnItsKeyAndOrder(
            String keyOffset, String orderOffset, String joinOffset, boolean isExpectedEqual)
            throws Exception {
        String definition =
                """
                var table = pipeline.range(1).keyByLong(value -> value + %s)
                        .orderValuesBy(Long.class, value -> value + %s).broadcast();
                pipeline.range(1).keyByLong(value -> value).semiJoin(table).repartition()
                        .keyByLong(value -> value).join(table, Long.class, (value, _) -> value + %s)
                        .writeText("out", value -> "" + value);
                """
                        .formatted(keyOffset, orderOffset, joinOffset);
        List<StageIdentity> original = identifyStages("", definition, "1");
        List<StageIdentity> edited = identifyStages("", definition, "2");

        assertThat(edited.get(1).equals(original.get(1))).isEqualTo(isExpectedEqual);
        assertThat(edited.get(4).equals(original.get(4))).isEqualTo(isExpectedEqual);
        assertThat(edited.get(7)).isNotEqualTo(original.get(7));
    }

    @Test
    void addedFilterKeepsTheIdentityOfAStageWhoseLibraryTheInitializerUses() throws Exception {
        checkAddedFilterKeepsFirstStage(
                listLoggerDeclarations().getFirst()
                        + "static final long OFFSET = com.vendor.library.Library.getValue();"
                        + "static final Mapper MAPPER = new Mapper(1);",
                "LOG.info(\"offset \" + OFFSET);",
                "OFFSET + com.vendor.library.Library.getValue()");
    }

    @Test
    @ExpectedToFail("All bytecode of define counts once it calls a library")
    void addedFilterKeepsTheIdentityOfAStageWhoseLibraryDefineCalls() throws Exception {
        checkAddedFilterKeepsFirstStage(
                "",
                "com.vendor.library.Library.setting = 1;",
                "com.vendor.library.Library.getValue()");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "variants.map(String.class, variant -> describeObject(variant))",
                "variants.repartition().map(String.class, variant -> describeObject(variant))",
                "numbers.keyBy(Variant.class, Variant::new).groupByKey(String.class, (key, _, output) -> output.emit(describeObject(key)))",
                "numbers.keyByLong(_ -> 0).join(variants.keyByLong(_ -> 0), String.class, (_, variant) -> describeObject(variant))",
                "numbers.flatMapWithLookup(variants.keyByLong(_ -> 0), String.class, (key, table, output) -> output.emit(describeObject(table.getFirst(key))))",
                "numbers.keyByLong(_ -> 0).aggregateByKey(Variant.class, Variant::new, (first, _) -> first, String.class, (_, variant) -> describeObject(variant))"
            })
    void editOfAGetterOfAnArgumentChangesTheIdentityOfAStageThatUsesALibrary(String lines)
            throws Exception {
        String members =
                """
                public record Variant(long start) { public long getPosition() { return start + EDIT; } }
                static String describeObject(Object value) { return com.vendor.library.Library.describeObject(value); }
                """;
        String definition =
                """
                var numbers = pipeline.range(1);
                var variants = pipeline.range(1).map(Variant.class, Variant::new);
                %s.writeText("out", line -> line);
                """
                        .formatted(lines);
        StageIdentity original = identifyStages(members, definition, "1").getLast();

        assertThat(original.getUnknownOperatorName()).isEmpty();
        assertThat(identifyStages(members, definition, "1")).endsWith(original);
        assertThat(identifyStages(members, definition, "2")).doesNotContain(original);
    }

    private void checkAddedFilterKeepsFirstStage(String members, String setup, String key)
            throws Exception {
        String definition =
                setup
                        + "pipeline.range(1).keyByLong(_ -> %s).getValues() EDIT .writeText(\"out\", value -> \"\" + value);"
                                .formatted(key);
        StageIdentity original = identifyStages(members, definition, "").getFirst();

        assertThat(original.getUnknownOperatorName()).isEmpty();
        assertThat(identifyStages(members, definition, ".filter(value -> value > 0)"))
                .startsWith(original);
    }

    @Test
    @ExpectedToFail("Nothing proves that an unreadable field is only a cache")
    void stageWithAPartlyUnreadableConstantIsComparable() throws Exception {
        checkEditKeepsFirstStage(
                "static final Mapper MAPPER = new Mapper(1);",
                """
                pipeline.range(1).keyByLong(_ -> (int) MAPPER.option).getValues()
                        .writeText("out", _ -> "EDIT");
                """);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    static final Mapper mapper = new Mapper(EDIT); | ''
                    static final Mapper mapper = new Mapper(0); | mapper.option = EDIT;
                    static final List<Integer> LIST = new ArrayList<>(); static final Mapper mapper = new Mapper(LIST); | LIST.add(EDIT);
                    static class Holder { static final int[] CELL = {0}; } static final Mapper mapper = new Mapper(Holder.CELL); | Holder.CELL[0] = EDIT;
                    static int limit; static final Mapper mapper = new Mapper((IntSupplier) () -> limit); | limit = EDIT;
                    static final Mapper mapper = new Mapper(new Object() { public int getLimit() { return EDIT; } }); | ''
                    '' | var mapper = new Mapper((IntSupplier) () -> EDIT);
                    """)
    void editOfTheOriginOfAnUnreadableObjectPreventsReuse(String members, String setup)
            throws Exception {
        checkEditPreventsReuse(
                members,
                setup + "pipeline.range(1).writeText(\"out\", _ -> \"\" + mapper.option);");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    static final List<Integer> LIST = new ArrayList<>(); | LIST | LIST.add(EDIT);
                    static class Holder { static final int[] CELL = {0}; } | Holder.CELL | Holder.CELL[0] = EDIT;
                    static int limit; | (IntSupplier) () -> limit | limit = EDIT;
                    """)
    void editOfAValueThatTheInitializerGaveALibraryChangesTheIdentity(
            String members, String value, String setup) throws Exception {
        editChangesTheIdentityOfAComparableStage(
                members + "static { com.vendor.library.Library.callback = %s; }".formatted(value),
                setup,
                "com.vendor.library.Library.getValue()");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LocalDate.now()", "new Date()", "System.nanoTime()", "Math.random()"})
    void unreadableObjectThatCanHoldTheTimeIsNotComparable(String option) throws Exception {
        assertThat(
                        identifyStages(
                                        "static final Mapper MAPPER = new Mapper(EDIT);",
                                        "pipeline.range(1).writeText(\"out\", _ -> \"\" + MAPPER.option);",
                                        option)
                                .getFirst()
                                .getUnknownOperatorName())
                .isNotEmpty();
    }

    @Test
    void editOfAnArrayWithAnUnreadableElementPreventsReuse() throws Exception {
        checkEditPreventsReuse(
                "record Column(int width, Object collator) {}",
                """
                Column[] columns = {new Column(EDIT, java.text.Collator.getInstance())};
                pipeline.range(1).writeText("out", _ -> "" + columns[0].width());
                """);
    }

    @Test
    void editOfAPackageAnnotationChangesTheIdentity() throws Exception {
        editChangesTheIdentityOfAComparableStage(
                "/* EDIT */ @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME) @interface Unit { int value(); }",
                "",
                "Edited.class.getPackage().getAnnotation(Unit.class).value()");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    var logger = java.util.logging.Logger.getAnonymousLogger(); logger.setLevel(java.util.logging.Level.parse("EDIT")); | logger.getLevel()
                    Object logger = new com.vendor.logging.Log("EDIT"); | logger
                    """)
    void editOfALoggerWithoutANameChangesTheIdentity(String setup, String expression)
            throws Exception {
        editChangesTheIdentityOfAComparableStage("", setup, expression);
    }

    @Test
    void editOfAliasingBetweenOperatorsPreventsReuse() throws Exception {
        checkEditPreventsReuse(
                "",
                """
                byte[] first = {0}, second = List.of(first, first.clone()).get(EDIT - 1);
                pipeline.range(1).map(byte[].class, _ -> first).map(Boolean.class, value -> value == second)
                        .writeText("out", value -> "" + value);
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".asReadOnlyBuffer()"})
    void editOfAliasingWithABufferPreventsReuse(String view) throws Exception {
        checkEditPreventsReuse(
                "",
                """
                byte[] bytes = {0};
                var buffer = ByteBuffer.wrap(EDIT == 1 ? bytes : bytes.clone())%s;
                pipeline.range(1).writeText("out", _ -> ++bytes[0] + " " + buffer.get(0));
                """
                        .formatted(view));
    }

    @Test
    void multiReleaseJarCountsByTheVersionThatIsLoaded() throws Exception {
        StageIdentity original = identifyMultiReleaseStage("1", "2");

        assertThat(original).isEqualTo(identifyMultiReleaseStage("2", "2"));
        StageIdentity edited = identifyMultiReleaseStage("1", "3");
        // The range comes from the loaded class, and the function's digest from its class file.
        assertThat(edited.getPlanDigest()).isNotEqualTo(original.getPlanDigest());
        assertThat(edited.getCodeDigest()).isNotEqualTo(original.getCodeDigest());
    }

    private StageIdentity identifyMultiReleaseStage(String baseEdit, String versionedEdit)
            throws Exception {
        String definition = "pipeline.range(EDIT).writeText(\"out\", _ -> \"EDIT\");";
        Path classes = EditedJobs.compileClasses(directory, "", definition, baseEdit);
        Path jar = classes.resolveSibling("job.jar");
        EditedJobs.runTool(
                "jar",
                "-cf",
                jar,
                "-C",
                classes,
                ".",
                "--release",
                25,
                "-C",
                EditedJobs.compileClasses(directory, "", definition, versionedEdit),
                "org/example/Edited.class");
        return identifyStages(jar).getFirst();
    }

    private void checkEditKeepsFirstStage(String members, String definition) throws Exception {
        List<StageIdentity> original = identifyStages(members, definition, "1");
        List<StageIdentity> edited = identifyStages(members, definition, "2");

        assertThat(edited.getFirst()).isEqualTo(original.getFirst());
        assertThat(edited.getFirst().getUnknownOperatorName()).isEmpty();
        assertThat(edited.getLast()).isNotEqualTo(original.getLast());
    }
}
