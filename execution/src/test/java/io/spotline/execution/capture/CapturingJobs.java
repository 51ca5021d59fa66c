package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.Value;
import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.protocol.message.Failure;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Jobs whose definitions depend on the system property {@link #SALT_PROPERTY} of their thread. */
@SuppressWarnings({"UnusedVariable", "EnumOrdinal", "UnnecessaryLambda", "IdentityHashMapUsage"})
public final class CapturingJobs {
    static final String SALT_PROPERTY = "CapturingJobs.salt.";

    private CapturingJobs() {}

    private static long getSalt() {
        return Long.getLong(SALT_PROPERTY + Thread.currentThread().threadId());
    }

    private enum Strand {
        FORWARD,
        REVERSE,
        UNKNOWN
    }

    private record Settings(String name, long salt) {}

    private static final class Link {
        final Set<Link> neighbors = new HashSet<>();
        long value;
    }

    /** Returns a ring in which each link also refers to two others, in identity hash order. */
    private static Link createRing(int linkCount, long lastValue) {
        List<Link> links = LongStream.range(0, linkCount).mapToObj(_ -> new Link()).toList();
        for (int index = 0; index < linkCount; index++) {
            links.get(index).value = index;
            for (int distance : new int[] {1, 7, 31}) {
                links.get(index).neighbors.add(links.get((index + distance) % linkCount));
            }
        }
        links.get(linkCount / 2).value = lastValue;
        return links.getFirst();
    }

    /** Captures the salt inside the kind of value that the argument {@code kind} names. */
    public static final class ValueJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            Object value = createValue(pipeline.getArgument("kind"), getSalt());
            pipeline.range(1)
                    .map(String.class, _ -> value.getClass().getName())
                    .named("salted")
                    .writeText("out", line -> line);
        }

        private static Object createValue(String kind, long salt) {
            Predicate<Long> isSalt = number -> number == salt;
            return switch (kind) {
                case "string" -> "x".repeat(5000) + salt;
                case "array" -> new double[][] {{1}, {salt}};
                case "map" ->
                        Collections.unmodifiableMap(
                                new HashMap<>(Map.of("a", List.of(salt), "b", List.of())));
                case "swappedValues" -> Map.of("a", salt, "b", 3 - salt);
                case "listOrder" -> List.of(salt, 3 - salt);
                case "linkedMapOrder" -> {
                    Map<Long, String> map = new LinkedHashMap<>();
                    map.put(salt, "");
                    map.put(3 - salt, "");
                    yield Collections.unmodifiableMap(map);
                }
                case "cycle" -> createRing(5_000, salt);
                case "enum" -> Strand.values()[(int) salt];
                case "instant" -> Instant.ofEpochSecond(salt);
                case "uuid" -> new UUID(0, salt);
                case "path" -> Path.of("run-" + salt);
                case "pattern" -> Pattern.compile("a{" + salt + "}").asPredicate();
                case "random" -> new Random(salt);
                case "splittableRandom" -> new SplittableRandom(salt);
                case "bits" -> BitSet.valueOf(new long[] {salt});
                case "buffer" -> ByteBuffer.allocate(8).putLong(0, salt);
                case "atomic" -> new AtomicReference<>(Optional.of(new AtomicLong(salt)));
                case "negation" -> Predicate.not(isSalt);
                case "comparator" -> new TreeSet<>(Comparator.comparing(isSalt::test).reversed());
                case "collector" -> Collectors.partitioningBy(isSalt);
                case "threadLocal" -> ThreadLocal.withInitial(() -> salt);
                case "library" -> Hashing.murmur3_128(Math.toIntExact(salt));
                case "message" ->
                        Set.of(Value.newBuilder().setStringValue("constant").build(), "", 1);
                case "ownMessage" ->
                        Set.of(Failure.newBuilder().setMessage("constant").build(), "", 1);
                case "largeCycle" -> createRing(200_000, 0);
                case "failingIterator" ->
                        new AbstractList<String>() {
                            @Override
                            public String get(int index) {
                                throw new IllegalStateException("not connected");
                            }

                            @Override
                            public int size() {
                                return 1;
                            }
                        };
                default -> throw new IllegalArgumentException("kind=" + kind);
            };
        }
    }

    /**
     * Passes a function with the salt to the parameter that the argument {@code operator} names.
     */
    public static final class OperatorJob implements Job {
        private record SaltedFormat(long salt) implements InputFormat<String> {
            @Override
            public Class<String> getRecordType() {
                return String.class;
            }

            @Override
            public boolean isSplittable() {
                return false;
            }

            @Override
            public void readRecords(FileSplit split, Emitter<String> output) {}
        }

        @Override
        public void define(Pipeline pipeline) {
            long salt = getSalt();
            Dataset<Long> numbers = pipeline.range(1);
            KeyedDataset<Long, Long> keyed = numbers.keyByLong(number -> number);
            KeyedDataset<Long, Long> salted = numbers.keyByLong(_ -> salt);
            Dataset<?> result =
                    switch (pipeline.getArgument("operator")) {
                        case "read" -> pipeline.read("*", new SaltedFormat(salt));
                        case "readWithFunction" ->
                                pipeline.read(
                                        "*",
                                        new SaltedFormat(0),
                                        Long.class,
                                        _ -> (_, output) -> output.emit(salt));
                        case "filter" -> numbers.filter(number -> number == salt);
                        case "flatMap" ->
                                numbers.flatMap(Long.class, (_, output) -> output.emit(salt));
                        case "mapPartitions" ->
                                numbers.mapPartitions(
                                        Long.class, _ -> (_, output) -> output.emit(salt));
                        case "mapWithIndex" -> numbers.mapWithIndex(Long.class, (_, _) -> salt);
                        case "lookup" ->
                                numbers.flatMapWithLookup(
                                        keyed, Long.class, (_, _, output) -> output.emit(salt));
                        case "lookupKey" ->
                                numbers.flatMapWithLookup(salted, Long.class, (_, _, _) -> {});
                        case "pipe" -> numbers.pipe(Command.create("cat"), _ -> "" + salt);
                        case "pipeFormat" ->
                                numbers.pipe(
                                        Command.create("cat"), _ -> "", new SaltedFormat(salt));
                        case "keyBy" -> numbers.keyBy(Long.class, _ -> salt).getValues();
                        case "keyByLong" -> salted.getValues();
                        case "keyWithOrder" ->
                                salted.orderValuesBy(Long.class, number -> number).getValues();
                        case "orderValuesBy" ->
                                keyed.orderValuesBy(Long.class, _ -> salt).getValues();
                        case "sortBy" -> numbers.sortBy(Long.class, _ -> salt);
                        case "sortByLong" -> numbers.sortByLong(_ -> salt);
                        case "join" -> keyed.join(keyed, Long.class, (_, _) -> salt);
                        case "leftJoin" -> keyed.leftJoin(keyed, Long.class, (_, _) -> salt);
                        case "broadcastJoin" ->
                                keyed.join(keyed.broadcast(), Long.class, (_, _) -> salt);
                        case "broadcastLeftKey" -> salted.antiJoin(keyed.broadcast());
                        case "broadcastRightKey" -> keyed.antiJoin(salted.broadcast());
                        case "coGroup" ->
                                keyed.coGroup(
                                        keyed, Long.class, (_, _, _, output) -> output.emit(salt));
                        case "groupByKey" ->
                                keyed.groupByKey(Long.class, (_, _, output) -> output.emit(salt));
                        case "topByKey" ->
                                keyed.topByKey(
                                        1, Comparator.comparingLong(number -> number ^ salt));
                        case "reduceByKey" -> keyed.reduceByKey((_, _) -> salt);
                        case "aggregateByKey" ->
                                keyed.aggregateByKey(
                                        Long.class,
                                        number -> number,
                                        Long::sum,
                                        Long.class,
                                        (_, _) -> salt);
                        case "countByKey" -> keyed.countByKey(Long.class, (_, _) -> salt);
                        default -> {
                            numbers.writeText("salted", _ -> "" + salt);
                            yield numbers;
                        }
                    };
            result.writeText("out", Object::toString);
        }
    }

    /** Reaches the salt in the way that the argument {@code source} names. */
    public static final class SourceJob implements Job {
        private static final long SALT = getSalt();
        private static final LongSupplier INDIRECT_SALT = () -> Holder.TABLE[0];
        private static long assignedSalt;
        private static long assignedByTask;
        private final Settings settings = new Settings("run", getSalt());

        private static final class Holder {
            static final long[] TABLE = {getSalt()};
        }

        private static final class Limits {
            static int maxLength = 31;
        }

        private static final class Configured {
            static final long SALT = getSalt() + Limits.maxLength + assignedSalt;
        }

        private static final class Late {
            static final long SALT = assignedByTask;
        }

        private record Salted(long value) {
            Salted {
                value ^= SALT;
            }
        }

        private static long readHolder(long number) {
            return Holder.TABLE[(int) number];
        }

        @Override
        public void define(Pipeline pipeline) {
            assignedSalt = getSalt();
            long salt = getSalt();
            Function<Long, Long> function =
                    switch (pipeline.getArgument("source")) {
                        case "variable" -> number -> number + salt;
                        case "field" -> _ -> settings.salt();
                        case "anonymous" ->
                                new Function<>() {
                                    @Override
                                    public Long apply(Long number) {
                                        return salt;
                                    }
                                };
                        case "constant" -> _ -> SALT;
                        case "assigned" -> _ -> assignedSalt;
                        case "configured" -> _ -> Configured.SALT;
                        case "late" ->
                                number -> {
                                    assignedByTask = number + 10;
                                    return Late.SALT;
                                };
                        case "holder" -> SourceJob::readHolder;
                        case "indirect" -> _ -> INDIRECT_SALT.getAsLong();
                        case "constructor" -> number -> new Salted(number).value();
                        default -> salt == 1 ? Math::incrementExact : Math::decrementExact;
                    };
            pipeline.range(1)
                    .map(Long.class, number -> number)
                    .named("before")
                    .map(Long.class, function)
                    .named("salted")
                    .writeText("out", Object::toString);
        }
    }

    /** Has state that differs between processes without affecting its results. */
    public static final class LegitimateJob implements Job {
        private static final Logger LOG = LoggerFactory.getLogger(LegitimateJob.class);
        private static final java.util.logging.Logger JDK_LOG =
                java.util.logging.Logger.getLogger("job");
        private static final long READ_ONLY_BY_DEFINE = getSalt();
        private static final transient long START_NANOS = System.nanoTime();
        private static final Pattern DIGITS = Pattern.compile("\\d+");
        private static final ThreadLocal<StringBuilder> BUILDER =
                ThreadLocal.withInitial(StringBuilder::new);
        private static final Map<Long, String> CACHE = new ConcurrentHashMap<>();
        private static String assignedByTask;
        private final transient long salt = getSalt();

        private static final class Squares {
            static final long[] TABLE =
                    LongStream.range(0, 100).map(number -> number * number).toArray();
        }

        private static final class TaskSettings {
            static final String NAME = String.valueOf(assignedByTask);
        }

        /**
         * Can be initialized only where the salt is 2, like a class that needs a worker's files.
         */
        private static final class WorkerOnly {
            static final long VALUE = 1 / (getSalt() - 1);
        }

        private static final class StrandKey {
            final Strand strand;
            final int hash;
            final int hashValue;

            StrandKey(Strand strand) {
                this.strand = strand;
                this.hash = strand.hashCode();
                this.hashValue = hash;
            }

            @Override
            public int hashCode() {
                return hash;
            }

            @Override
            public boolean equals(Object other) {
                return other instanceof StrandKey key && key.strand == strand;
            }
        }

        @Override
        public void define(Pipeline pipeline) {
            LOG.debug("salt={}", READ_ONLY_BY_DEFINE);
            Map<Object, Object> byIdentity = new IdentityHashMap<>();
            LongStream.range(0, 1000)
                    .forEach(number -> byIdentity.put(new Settings("", number), new Object()));
            Set<StrandKey> keys =
                    Set.of(Strand.values()).stream()
                            .map(StrandKey::new)
                            .collect(Collectors.toSet());
            List<Object> selfContaining = new ArrayList<>();
            selfContaining.add(selfContaining);
            Hasher64 hasher = Hashing.xxh3_64(7);
            List<Object> values =
                    List.of(
                            byIdentity,
                            keys,
                            selfContaining,
                            createRing(5_000, 0),
                            hasher,
                            LOG,
                            Thread.currentThread(),
                            Executors.newVirtualThreadPerTaskExecutor(),
                            DateTimeFormatter.ISO_DATE,
                            System.out,
                            pipeline);
            long unusedSalt = getSalt();
            pipeline.range(1).filter(number -> number == unusedSalt);
            pipeline.range(4)
                    .map(
                            String.class,
                            number -> {
                                assignedByTask = "task";
                                LOG.debug(
                                        "salt={} start={} values={}",
                                        salt,
                                        START_NANOS,
                                        values.size());
                                JDK_LOG.fine(() -> number < 0 ? "" + WorkerOnly.VALUE : "");
                                BUILDER.get().setLength(0);
                                String square =
                                        CACHE.computeIfAbsent(
                                                number, _ -> "" + Squares.TABLE[number.intValue()]);
                                return TaskSettings.NAME
                                        + " "
                                        + DIGITS.matcher(square).replaceAll("<$0>");
                            })
                    .writeText("out", line -> line);
        }
    }

    /** Draws the seed of a library's hash function in {@code define}. */
    public static final class RandomLibraryJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            Hasher64 function = Hashing.xxh3_64(new Random().nextLong());
            pipeline.range(1).writeText("out", number -> "" + function.hashLongToLong(number));
        }
    }

    /** Draws it in the initializer of a class that only a task uses. */
    public static final class RandomConstantJob implements Job {
        private static final class Functions {
            static final Hasher64 HASH = Hashing.xxh3_64(ThreadLocalRandom.current().nextLong());
        }

        @Override
        public void define(Pipeline pipeline) {
            pipeline.range(1)
                    .writeText("out", number -> "" + Functions.HASH.hashLongToLong(number));
        }
    }
}
