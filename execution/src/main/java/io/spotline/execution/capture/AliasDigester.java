package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.capture.ValueShapes.Elements;
import io.spotline.execution.capture.ValueShapes.Kind;
import io.spotline.execution.capture.ValueShapes.Shape;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Digests which references of an object graph have the same target. The Merkle hash of {@link
 * ValueDigester} is equal for a shared object and its copy, which differ under mutation and {@code
 * ==}. An object's label is the sum of the hashes of its shortest paths, so the digest does not
 * depend on the traversal order.
 */
final class AliasDigester {
    // Each takes about 70 bytes.
    private static final int MAX_OBJECT_COUNT = 500_000;
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    /** Whether equal instances of these immutable types are shared depends on the JVM's caches. */
    private static final Set<Class<?>> SCALAR_TYPES =
            Set.of(
                    String.class,
                    Long.class,
                    Integer.class,
                    Short.class,
                    Byte.class,
                    Double.class,
                    Float.class,
                    Boolean.class,
                    Character.class);

    private static final class Vertex {
        final Object object;
        final int depth;
        long label;
        long referenceSum;

        Vertex(Object object, int depth) {
            this.object = object;
            this.depth = depth;
        }
    }

    private final ValueDigester digester;
    private final IdentityHashMap<Object, Vertex> verticesByObject = new IdentityHashMap<>();
    private final Deque<Vertex> pendingVertices = new ArrayDeque<>();

    private AliasDigester(ValueDigester digester) {
        this.digester = digester;
    }

    /**
     * Empty if {@code roots} reach over {@link #MAX_OBJECT_COUNT} objects, or reading one throws.
     */
    static OptionalLong digestAliasing(
            ValueDigester digester, List<? extends @Nullable Object> roots) {
        try {
            return new AliasDigester(digester).traverseGraph(roots.iterator());
        } catch (RuntimeException | LinkageError | StackOverflowError _) {
            // A collection can change concurrently.
            return OptionalLong.empty();
        }
    }

    private OptionalLong traverseGraph(Iterator<?> roots) {
        addReferences(roots, true, 0, 0);
        for (Vertex vertex; (vertex = pendingVertices.poll()) != null; ) {
            if (exceedsLimit()) {
                return OptionalLong.empty();
            }
            Shape shape = digester.shapes.getShape(vertex.object.getClass());
            if (shape.kind() != Kind.PRIMITIVE_ARRAY) {
                addReferences(
                        digester.shapes.listComponents(vertex.object, shape).iterator(),
                        true,
                        vertex.label,
                        vertex.depth + 1);
            }
        }
        return OptionalLong.of(
                verticesByObject.values().stream()
                        .mapToLong(
                                vertex ->
                                        HASHER.hashLongLongToLong(
                                                vertex.label, vertex.referenceSum))
                        .sum());
    }

    private boolean exceedsLimit() {
        return verticesByObject.size() > MAX_OBJECT_COUNT;
    }

    private void addReferences(Iterator<?> targets, boolean isOrdered, long label, int depth) {
        for (long index = 0; targets.hasNext() && !exceedsLimit(); index++) {
            Object target = targets.next();
            addReference(
                    target, label, isOrdered ? index : digester.digestValue(target).value(), depth);
        }
    }

    private void addReference(@Nullable Object target, long parentLabel, long position, int depth) {
        if (target == null || SCALAR_TYPES.contains(target.getClass())) {
            return;
        }
        long label = HASHER.hashLongLongToLong(parentLabel, position);
        // The shape reader creates both of these wrappers, so they have no identity.
        if (target instanceof Elements(Iterator<?> iterator, boolean isOrdered)) {
            addReferences(iterator, isOrdered, label, depth);
        } else if (target instanceof SimpleImmutableEntry<?, ?> entry
                && target.getClass() == SimpleImmutableEntry.class) {
            addReference(entry.getKey(), label, 0, depth);
            addReference(entry.getValue(), label, 1, depth);
        } else {
            Vertex vertex = verticesByObject.get(target);
            if (vertex == null) {
                vertex = new Vertex(target, depth);
                verticesByObject.put(target, vertex);
                pendingVertices.add(vertex);
            }
            vertex.label += vertex.depth == depth ? label : 0;
            vertex.referenceSum += label;
        }
    }
}
