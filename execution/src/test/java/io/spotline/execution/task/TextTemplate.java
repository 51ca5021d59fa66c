package io.spotline.execution.task;

import java.util.Objects;
import java.util.function.Supplier;

/** A template for {@link ClassSpecializerTest}. */
final class TextTemplate implements Supplier<String> {
    private final Object value;

    TextTemplate(Object value) {
        this.value = Objects.requireNonNull(value);
    }

    @Override
    public String get() {
        return value.toString();
    }
}
