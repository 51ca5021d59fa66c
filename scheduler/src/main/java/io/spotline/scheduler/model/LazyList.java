package io.spotline.scheduler.model;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Supplier;

/** A list of a known size that asks for its elements only when one is read. */
final class LazyList<T> extends AbstractList<T> implements RandomAccess {
    private final int size;
    private final Supplier<List<T>> loadElements;

    LazyList(int size, Supplier<List<T>> loadElements) {
        this.size = size;
        this.loadElements = loadElements;
    }

    @Override
    public T get(int index) {
        return loadElements.get().get(index);
    }

    @Override
    public int size() {
        return size;
    }
}
