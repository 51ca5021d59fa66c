package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.time.DayOfWeek;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Joins a range with itself on a salted key. The argument {@code salt} selects the salt's origin:
 * {@code define} and {@code initializer} draw it at random, and {@code unordered} derives it from
 * collections whose iteration order differs between processes.
 */
public final class SaltedJoinJob implements Job {
    public static final int ROW_COUNT = 100;

    private static final class Salts {
        static final long SALT = new Random().nextLong();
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
                    default -> number -> number + numbers.size() + names.size();
                };
        Dataset<Long> rows = pipeline.range(ROW_COUNT);
        rows.keyByLong(getKey)
                .join(rows.keyByLong(getKey), Long.class, (left, _) -> left)
                .writeText("rows", Object::toString);
    }
}
