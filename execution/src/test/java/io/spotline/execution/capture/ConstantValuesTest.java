package io.spotline.execution.capture;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.JobJars;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.message.JobStart;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Constants whose representation differs between processes pass the check of the definition. */
class ConstantValuesTest {
    interface Settings {}

    static final class CachingMap extends AbstractMap<Integer, Integer> {
        private @Nullable Set<Map.Entry<Integer, Integer>> entries;

        @Override
        public Set<Map.Entry<Integer, Integer>> entrySet() {
            if (entries == null) {
                entries =
                        IntStream.range(0, 200)
                                .mapToObj(index -> Map.entry(index, index))
                                .collect(Collectors.toSet());
            }
            return entries;
        }
    }

    public static final class ConstantJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            Object value = createValue(pipeline.getArgument("kind"));
            pipeline.range(1).writeText("out", _ -> value.getClass().getName());
        }

        private static Object createValue(String kind) {
            return switch (kind) {
                case "formatter" ->
                        new DateTimeFormatterBuilder()
                                .parseDefaulting(ChronoField.DAY_OF_MONTH, 1)
                                .toFormatter();
                case "resourceUrl" ->
                        Objects.requireNonNull(
                                ConstantJob.class.getResource("ConstantValuesTest.class"));
                case "cachingMap" -> new CachingMap();
                case "proxy" ->
                        Proxy.newProxyInstance(
                                Settings.class.getClassLoader(),
                                new Class<?>[] {Settings.class},
                                (_, _, _) -> "");
                default -> throw new IllegalArgumentException("kind=" + kind);
            };
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"formatter", "resourceUrl", "cachingMap", "proxy"})
    void workerAcceptsConstant(String kind, @TempDir Path directory) throws Exception {
        Path clientJar = JobJars.createJar(directory, ConstantValuesTest.class);
        Path workerJar = Files.copy(clientJar, directory.resolve("worker.jar"));
        JobStart start = JobJars.createJobStart(clientJar, ConstantJob.class, Map.of("kind", kind));

        assertThatCode(() -> JobLoader.loadSubmittedJob(workerJar, start).close())
                .doesNotThrowAnyException();
    }
}
