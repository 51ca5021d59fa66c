package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.api.Pipeline;
import io.spotline.execution.capture.ValueDigester.Digest;
import io.spotline.execution.jvm.GlobalStateProbe;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Digests the static fields that a job's definition has left in the classes of its jar. Besides the
 * values that a function captures, only those can carry an argument or a loaded file to a library
 * that the function calls.
 */
final class StaticState {
    private StaticState() {}

    /**
     * Empty if a class has native methods, or a field cannot be digested or leads to the {@link
     * Pipeline}.
     */
    static OptionalLong digestClasses(List<Class<?>> initializedClasses, ValueDigester digester) {
        List<@Nullable Object> values = new ArrayList<>();
        long sum = 0;
        try {
            for (Class<?> type :
                    initializedClasses.stream()
                            .sorted(Comparator.comparing(Class::getName))
                            .toList()) {
                if (GlobalStateProbe.isLoggingClass(type.getName())) {
                    continue;
                }
                if (Arrays.stream(type.getDeclaredMethods())
                        .anyMatch(method -> Modifier.isNative(method.getModifiers()))) {
                    return OptionalLong.empty();
                }
                for (Field field : type.getDeclaredFields()) {
                    if (Modifier.isStatic(field.getModifiers())) {
                        field.setAccessible(true);
                        Object value = ValueShapes.readField(field, null);
                        // A library's own logger writes to these, and no task can read them back.
                        values.add(
                                System.out.equals(value) || System.err.equals(value)
                                        ? null
                                        : value);
                        Digest digest = digester.digestValue(values.getLast());
                        if (digest.value() == ValueDigester.UNKNOWN_DIGEST
                                || digest.ownTypes().contains(Pipeline.class)) {
                            return OptionalLong.empty();
                        }
                        sum +=
                                Hashing.xxh3_64()
                                        .hashStream()
                                        .putString(field.toString())
                                        .putLong(digest.value())
                                        .getAsLong();
                    }
                }
            }
        } catch (LinkageError _) {
            // An initializer has failed, or a signature names an absent optional dependency.
            return OptionalLong.empty();
        }
        OptionalLong aliasDigest = new AliasDigester(digester).digestAliasing(values, null);
        return aliasDigest.isEmpty() ? aliasDigest : OptionalLong.of(sum + aliasDigest.getAsLong());
    }
}
