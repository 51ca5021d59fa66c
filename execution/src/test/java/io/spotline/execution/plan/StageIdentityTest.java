package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Command;
import io.spotline.api.Counter;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.execution.JobJars;
import io.spotline.protocol.message.StageIdentity;
import java.nio.file.Path;
import java.text.Collator;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAdjuster;
import java.time.temporal.TemporalAdjusters;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which stages' identities an argument changes, for each way in which it can reach a stage. */
class StageIdentityTest {
    @TempDir Path directory;

    /** The argument {@code changed} selects the one value that is 2 instead of 1. */
    public static final class VariedJob implements Job {
        record Total(long key, long sum) {}

        @Override
        public void define(Pipeline pipeline) {
            String changed = pipeline.getArgument("changed");
            Function<String, Long> getValue = name -> changed.equals(name) ? 2L : 1L;
            long merged = getValue.apply("merge");
            long result = getValue.apply("result");
            long sorted = getValue.apply("sort");
            long joined = getValue.apply("join");
            Predicate<Long> isEven = value -> value % 2 == 0;
            Predicate<Long> isLarge = value -> value > 5;
            if (changed.equals("other counter")) {
                pipeline.getCounter("other");
            }
            Counter counter = pipeline.getCounter("counter" + getValue.apply("counter"));
            Dataset<Long> rows =
                    pipeline.range(10)
                            .filter(
                                    changed.equals("combinator")
                                            ? isEven.or(isLarge)
                                            : isEven.and(isLarge))
                            .map(
                                    Long.class,
                                    value -> {
                                        counter.add(1);
                                        return value;
                                    });
            Dataset<Total> totals =
                    rows.keyByLong(value -> value)
                            .aggregateByKey(
                                    Long.class,
                                    value -> value,
                                    (left, right) -> left + right + merged,
                                    Total.class,
                                    (key, sum) -> new Total(key, sum + result))
                            .sortByLong(total -> total.sum() * sorted);
            KeyedDataset<Long, Long> right = pipeline.range(5).keyByLong(value -> value);
            totals.keyByLong(Total::key)
                    .join(right, Long.class, (total, value) -> value + joined)
                    .pipe(Command.create("head", "-" + getValue.apply("command")), Object::toString)
                    .writeText("lines", line -> line);
        }
    }

    public static final class OpaqueJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            RandomGenerator random = RandomGeneratorFactory.of("L64X128MixRandom").create(1);
            pipeline.range(1).writeText("plain", value -> "" + value);
            pipeline.range(1).writeText("pipeline", _ -> pipeline.getArgument("changed"));
            pipeline.range(1).writeText("random", _ -> "" + random.nextLong());
        }
    }

    /** Each stage gets a setting that depends on the argument {@code changed}. */
    public static final class SettingsJob implements Job {
        static int minLength;

        enum Rule {
            LONG_ENOUGH {
                @Override
                boolean accepts(String text) {
                    return text.length() >= minLength;
                }
            };

            abstract boolean accepts(String text);
        }

        @Override
        public void define(Pipeline pipeline) {
            Locale locale = Locale.of(pipeline.getArgument("changed"));
            DateTimeFormatter months = DateTimeFormatter.ofPattern("MMMM", locale);
            DecimalFormat numbers = new DecimalFormat("0.0", new DecimalFormatSymbols(locale));
            Collator collator = Collator.getInstance(locale);
            minLength = locale.getDisplayLanguage(Locale.US).length();
            TemporalAdjuster adjuster = TemporalAdjusters.next(DayOfWeek.of(minLength));
            pipeline.range(1).writeText("months", _ -> months.format(Month.MAY));
            pipeline.range(1).writeText("numbers", numbers::format);
            pipeline.range(1)
                    .writeText("order", _ -> collator.compare("z", "\u00e4") < 0 ? "z" : "");
            pipeline.range(1).writeText("days", _ -> "" + LocalDate.EPOCH.with(adjuster));
            pipeline.range(1)
                    .writeText("rule", _ -> "" + Rule.valueOf("LONG_ENOUGH").accepts("sample"));
            // Both keys have one hash code, so they keep the order of their insertion.
            Set<String> names =
                    new HashSet<>(minLength == 6 ? List.of("Aa", "BB") : List.of("BB", "Aa"));
            pipeline.range(1).writeText("names", _ -> String.join(",", names));
        }
    }

    private List<StageIdentity> identifyStages(Class<?> jobClass, String changed) throws Exception {
        Path jar = JobJars.createJar(directory, StageIdentityTest.class);
        return JobJars.createJobStart(jar, jobClass, Map.of("changed", changed))
                .getGraph()
                .getStageIdentitiesList();
    }

    /**
     * The stages: 0 combines, 1 aggregates and samples the sort keys, 2 and 3 sort, and 7 joins.
     */
    @ParameterizedTest
    @CsvSource({
        "combinator, 0",
        "counter, 0",
        "merge, 0",
        "result, 1",
        "sort, 1",
        "join, 7",
        "command, 7",
        "other counter, -1",
        "nothing, -1"
    })
    void argumentChangesNoStageBeforeTheFirstThatItAffects(String changed, int expectedIndex)
            throws Exception {
        List<StageIdentity> original = identifyStages(VariedJob.class, "");
        List<StageIdentity> varied = identifyStages(VariedJob.class, changed);

        assertThat(
                        IntStream.range(0, original.size())
                                .filter(index -> !original.get(index).equals(varied.get(index)))
                                .findFirst()
                                .orElse(-1))
                .isEqualTo(expectedIndex);
        assertThat(varied).allMatch(identity -> identity.getOpaqueOperatorName().isEmpty());
        assertThat(varied).allMatch(identity -> identity.getUnknownOperatorName().isEmpty());
    }

    @Test
    void pipelineMakesAStageOpaqueAndAnUnreadableValueMakesItUnknown() throws Exception {
        List<StageIdentity> identities = identifyStages(OpaqueJob.class, "");

        assertThat(identities)
                .extracting(identity -> !identity.getOpaqueOperatorName().isEmpty())
                .containsExactly(false, true, false);
        assertThat(identities)
                .extracting(identity -> !identity.getUnknownOperatorName().isEmpty())
                .containsExactly(false, false, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void settingChangesTheIdentityOrMakesItsStageOpaque(int stageIndex) throws Exception {
        StageIdentity german = identifyStages(SettingsJob.class, "de").get(stageIndex);
        StageIdentity swedish = identifyStages(SettingsJob.class, "sv").get(stageIndex);

        assertThat(!german.equals(swedish) || !german.getUnknownOperatorName().isEmpty()).isTrue();
    }
}
