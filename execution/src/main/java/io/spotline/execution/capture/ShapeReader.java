package io.spotline.execution.capture;

import io.spotline.execution.capture.ValueShapes.Shape;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which parts of an object a {@link ValueDigester} covers. */
interface ShapeReader {
    Shape getShape(Class<?> type);

    /**
     * Returns the parts of {@code value} in a fixed order.
     *
     * @throws UnsupportedOperationException if {@code value} cannot be compared
     */
    List<? extends @Nullable Object> listComponents(Object value, Shape shape);

    /** Returns the classes of the jar whose code {@code value} itself makes reachable. */
    default Set<Class<?>> findOwnTypes(Object value, Shape shape) {
        return shape.ownTypes();
    }
}
