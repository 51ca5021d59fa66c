package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.InetAddress;
import java.net.URI;
import java.net.URL;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.security.Key;
import java.text.DecimalFormat;
import java.text.SimpleDateFormat;
import java.time.MonthDay;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Reads the JDK's value types through their public methods, which are stable across releases. */
final class JdkValues {
    private static final int CHUNK_BYTES = 1 << 16;

    private static final Pattern IDENTITY_HASH_CODE =
            Pattern.compile("(/0x\\p{XDigit}+)?@\\p{XDigit}+");

    /** The types whose implementations in the JDK {@link #listAllComponents} reads completely. */
    private static final List<Class<?>> COMPLETE_TYPES =
            List.of(
                    StringBuilder.class,
                    StringBuffer.class,
                    Byte.class,
                    Short.class,
                    Float.class,
                    BigInteger.class,
                    BigDecimal.class,
                    AtomicInteger.class,
                    AtomicLong.class,
                    LongAdder.class,
                    AtomicBoolean.class,
                    AtomicIntegerArray.class,
                    AtomicLongArray.class,
                    AtomicReference.class,
                    AtomicReferenceArray.class,
                    Path.class,
                    File.class,
                    URI.class,
                    Locale.class,
                    Charset.class,
                    ZoneId.class,
                    MathContext.class,
                    Class.class,
                    Pattern.class,
                    IvParameterSpec.class,
                    SecretKeySpec.class,
                    Temporal.class,
                    TemporalAmount.class,
                    MonthDay.class,
                    ByteOrder.class,
                    ByteBuffer.class,
                    DecimalFormat.class,
                    TimeZone.class,
                    ReentrantLock.class,
                    VarHandle.class);

    /** Only of classes of the JDK, so it keeps no job's class loader. */
    private static final Map<Class<?>, Boolean> COMPLETENESS_BY_TYPE = new ConcurrentHashMap<>();

    private JdkValues() {}

    static boolean hasCompleteComponents(Class<?> type) {
        return Object.class.getModule().equals(type.getModule())
                && COMPLETENESS_BY_TYPE.computeIfAbsent(
                        type,
                        _ ->
                                COMPLETE_TYPES.stream()
                                        .anyMatch(known -> known.isAssignableFrom(type)));
    }

    /**
     * Returns the whole state of {@code value}.
     *
     * @throws UnsupportedOperationException if some of it cannot be read
     */
    static List<? extends @Nullable Object> listAllComponents(Object value) {
        if (!hasCompleteComponents(value.getClass())) {
            throw createUnreadableException(value);
        }
        return switch (value) {
            // Nothing shows which other values share the memory of a direct or read-only buffer.
            case ByteBuffer buffer when !buffer.hasArray() ->
                    throw createUnreadableException(value);
            case ByteBuffer buffer ->
                    List.of(
                            buffer.array(),
                            buffer.arrayOffset(),
                            buffer.capacity(),
                            buffer.position(),
                            buffer.limit(),
                            buffer.order());
            case DecimalFormat _, Pattern _, ReentrantLock _, TimeZone _ ->
                    List.of(serializeValue(value));
            case ByteOrder order -> List.of(order.toString());
            case VarHandle handle -> listArrayViewComponents(handle);
            default -> listComponents(value);
        };
    }

    /** A view of a byte array reveals its byte order only in the values that it reads. */
    private static List<Object> listArrayViewComponents(VarHandle handle) {
        if (!handle.coordinateTypes().equals(List.of(byte[].class, int.class))
                || !handle.getClass().getName().contains("VarHandleByteArrayAs")) {
            throw createUnreadableException(handle);
        }
        return List.of((Object) handle.get(new byte[] {1, 2, 3, 4, 5, 6, 7, 8}, 0));
    }

    private static UnsupportedOperationException createUnreadableException(Object value) {
        return new UnsupportedOperationException("Cannot read the state of " + value.getClass());
    }

    /** Returns what determines {@code value}; nothing for a thread, stream, lock or the like. */
    @SuppressWarnings("JavaUtilDate")
    static List<? extends @Nullable Object> listComponents(Object value) {
        return switch (value) {
            case CharSequence _,
                    Number _,
                    UUID _,
                    Path _,
                    File _,
                    URI _,
                    InetAddress _,
                    Locale _,
                    Charset _,
                    TemporalAccessor _,
                    TemporalAmount _,
                    ZoneId _,
                    MathContext _,
                    HexFormat _,
                    OptionalInt _,
                    OptionalLong _,
                    OptionalDouble _,
                    AtomicBoolean _,
                    AtomicIntegerArray _,
                    AtomicLongArray _ ->
                    List.of(value.toString());
            // Each process has the job's jar at another path.
            case URL url -> List.of(url.toString().replaceFirst("^jar:file:.*?!/", ""));
            case Proxy proxy -> List.of(Proxy.getInvocationHandler(proxy));
            case Enum<?> constant -> List.of(constant.name());
            case Class<?> type -> List.of(type.isHidden() ? "" : type.getName());
            case Pattern pattern -> List.of(pattern.pattern(), pattern.flags());
            case Date date -> List.of(date.getTime());
            case Calendar calendar -> List.of(calendar.getTimeInMillis());
            case TimeZone zone -> List.of(zone.getID());
            // The locale of a format is the machine's default unless the job sets it, and is rarely
            // used.
            case DateTimeFormatter format ->
                    Arrays.asList(
                            IDENTITY_HASH_CODE.matcher(format.toString()).replaceAll(""),
                            format.getZone());
            case SimpleDateFormat format -> List.of(format.toPattern());
            case DecimalFormat format -> List.of(format.toPattern());
            case BitSet bits -> List.of(bits.toLongArray());
            case Optional<?> optional -> optional.stream().toList();
            case AtomicReference<?> reference -> Arrays.asList(new Object[] {reference.get()});
            case AtomicReferenceArray<?> array ->
                    IntStream.range(0, array.length()).mapToObj(array::get).toList();
            case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
            case Key key -> Arrays.asList(key.getAlgorithm(), key.getEncoded());
            case IvParameterSpec vector -> List.of(vector.getIV());
            case Buffer buffer -> List.of(MemorySegment.ofBuffer(buffer));
            case MemorySegment segment -> List.of(hashSegment(segment));
            // Subclasses such as ThreadLocalRandom and SecureRandom cannot have a repeatable state.
            case Random random when random.getClass() == Random.class ->
                    List.of(serializeValue(random));
            case SplittableRandom random ->
                    ValueShapes.findFields(SplittableRandom.class, "seed", "gamma").stream()
                            .map(field -> ValueShapes.readField(field, random))
                            .toList();
            case RandomGenerator _ -> throw createUnreadableException(value);
            default -> List.of();
        };
    }

    static long hashPrimitiveArray(Object array) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        switch (array) {
            case boolean[] values -> hash.putBooleans(values);
            case byte[] values -> hash.putBytes(values);
            case short[] values -> hash.putShorts(values);
            case char[] values -> hash.putChars(values);
            case int[] values -> hash.putInts(values);
            case long[] values -> hash.putLongs(values);
            // The bits of a computed NaN depend on the CPU; these conversions make them canonical.
            case float[] values -> {
                for (float value : values) {
                    hash.putInt(Float.floatToIntBits(value));
                }
            }
            case double[] values -> {
                for (double value : values) {
                    hash.putLong(Double.doubleToLongBits(value));
                }
            }
            default ->
                    throw new IllegalArgumentException(
                            array.getClass() + " is not a primitive array");
        }
        return hash.getAsLong();
    }

    private static long hashSegment(MemorySegment segment) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        if (segment.scope().isAlive() && segment.isAccessibleBy(Thread.currentThread())) {
            for (long offset = 0; offset < segment.byteSize(); offset += CHUNK_BYTES) {
                long length = Math.min(CHUNK_BYTES, segment.byteSize() - offset);
                hash.putBytes(segment.asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE));
            }
        }
        return hash.getAsLong();
    }

    /**
     * The serialized form is the only way to read a seed without advancing it, or all settings of a
     * format.
     */
    private static byte[] serializeValue(Object value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
            output.writeObject(value);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return bytes.toByteArray();
    }
}
