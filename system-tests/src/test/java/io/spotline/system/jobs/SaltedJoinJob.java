package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.time.DayOfWeek;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Joins a range with itself on a salted key. The argument {@code salt} selects the salt's origin:
 * {@code define}, {@code initializer} and {@code late} draw it at random, {@code ring} reads a
 * value that is too large to compare, and {@code unordered} derives it from collections whose
 * iteration order differs between processes. With {@code shuffle=runs}, it instead groups the
 * output of one slow task, which the workers divide.
 */
public final class SaltedJoinJob implements Job {
    public static final int ROW_COUNT = 100;
    private static final long ROW_DELAY_NANOS = 60_000_000;

    private static final class Salts {
        static final long SALT = new Random().nextLong();
    }

    /** Cannot be initialized before a task has run, so its salt cannot be compared. */
    private static final class LateSalts {
        static final long SALT = new Random().nextLong() + (hasStartedTask ? 1 : 0);
    }

    private static volatile boolean hasStartedTask;

    /** A cycle of a million objects. */
    private static final class Ring {
        static final Ring FIRST = createRing();
        Ring next = this;

        private static Ring createRing() {
            Ring first = new Ring();
            for (int count = 0; count < 1_000_000; count++) {
                Ring link = new Ring();
                link.next = first.next;
                first.next = link;
            }
            return first;
        }
    }

    private static Dataset<Long> createSlowRows(Pipeline pipeline) {
        return pipeline.range(1)
                .flatMap(
                        Long.class,
                        (_, output) -> LongStream.range(0, ROW_COUNT).forEach(output::emit))
                .repartition()
                .map(
                        Long.class,
                        number -> {
                            LockSupport.parkNanos(ROW_DELAY_NANOS);
                            return number;
                        });
    }

    @Override
    public void define(Pipeline pipeline) {
        long salt = new Random().nextLong();
        Set<Integer> numbers =
                IntStream.range(0, 1000).boxed().collect(Collectors.toUnmodifiableSet());
        Map<DayOfWeek, String> names =
                Set.of(DayOfWeek.values()).stream()
                        .collect(Collectors.toMap(day -> day, DayOfWeek::name));
        ToLongFunction<Long> getKey =
                switch (pipeline.getArgument("salt")) {
                    case "define" -> number -> number ^ salt;
                    case "initializer" -> number -> number ^ Salts.SALT;
                    case "late" ->
                            number -> {
                                hasStartedTask = true;
                                return number ^ LateSalts.SALT;
                            };
                    case "ring" -> number -> Ring.FIRST.next == Ring.FIRST ? 0 : number;
                    default -> number -> number + numbers.size() + names.size();
                };
        if (pipeline.getArgument("shuffle", "join").equals("runs")) {
            createSlowRows(pipeline)
                    .keyByLong(getKey)
                    .groupByKey(Long.class, (_, values, output) -> values.forEach(output::emit))
                    .writeText("rows", Object::toString);
            return;
        }
        Dataset<Long> rows = pipeline.range(ROW_COUNT);
        rows.keyByLong(getKey)
                .join(rows.keyByLong(getKey), Long.class, (left, _) -> left)
                .writeText("rows", Object::toString);
    }
}
