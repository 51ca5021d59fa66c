package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryCursor;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.format.codec.Codec;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The values of the key that was current at its creation. A {@link ClassSpecializer} template,
 * which can instantiate only itself, so it is also its own supplier and iterator.
 */
@SuppressWarnings("IterableAndIterator")
final class GroupValues<V> implements Supplier<Iterable<V>>, Iterable<V>, Iterator<V> {
    private final KeyedInput<?, V> input;
    private final Codec<V> codec;
    private long groupNumber;
    // Null unless this instance is an iterator.
    private @Nullable EntryCursor entries;
    private boolean isPositioned;

    GroupValues(KeyedInput<?, V> input, Codec<V> codec) {
        this.input = input;
        this.codec = codec;
        groupNumber = input.getGroupNumber();
    }

    @Override
    public Iterable<V> get() {
        return new GroupValues<>(input, codec);
    }

    @Override
    public Iterator<V> iterator() {
        GroupValues<V> iterator = new GroupValues<>(input, codec);
        iterator.groupNumber = groupNumber;
        iterator.entries = new EntryCursor(input.getGroup());
        iterator.entries.rewindCursor();
        return iterator;
    }

    @Override
    public boolean hasNext() {
        if (groupNumber != input.getGroupNumber()) {
            throw new IllegalStateException(
                    "The values of a key are valid only during the call that receives them");
        }
        isPositioned = isPositioned || Objects.requireNonNull(entries).nextEntry();
        return isPositioned;
    }

    @Override
    public V next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        isPositioned = false;
        return codec.decode(Objects.requireNonNull(entries).openValue());
    }
}
