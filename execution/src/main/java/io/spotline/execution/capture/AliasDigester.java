package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.capture.ValueShapes.Elements;
import io.spotline.execution.capture.ValueShapes.Kind;
import io.spotline.execution.capture.ValueShapes.Shape;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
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

        Vertex createCopy() {
            Vertex copy = new Vertex(object, depth);
            copy.label = label;
            copy.referenceSum = referenceSum;
            return copy;
        }

        boolean hasEqualState(@Nullable Vertex other) {
            return other != null
                    && depth == other.depth
                    && label == other.label
                    && referenceSum == other.referenceSum;
        }
    }

    private final ValueDigester digester;
    private final IdentityHashMap<Object, Vertex> verticesByObject = new IdentityHashMap<>();
    private final Deque<Vertex> pendingVertices = new ArrayDeque<>();

    private final List<Vertex> lambdas = new ArrayList<>();
    // The pending vertices as they were after the lambdas among the roots.
    private final List<Vertex> frontier = new ArrayList<>();
    // The sum over all other vertices, if the traversal has ended and none refers to the lambdas.
    private OptionalLong remainderDigest = OptionalLong.empty();

    AliasDigester(ValueDigester digester) {
        this.digester = digester;
    }

    /**
     * Empty if {@code roots} reach over {@link #MAX_OBJECT_COUNT} objects, or reading one throws.
     * Call once. {@code previous} changes no result, but saves the traversal of the same captured
     * values.
     */
    OptionalLong digestAliasing(
            List<? extends @Nullable Object> roots, @Nullable AliasDigester previous) {
        try {
            return traverseGraph(roots.iterator(), previous);
        } catch (RuntimeException | LinkageError | StackOverflowError _) {
            // A collection can change concurrently.
            return OptionalLong.empty();
        }
    }

    boolean isReusable() {
        return remainderDigest.isPresent();
    }

    private OptionalLong traverseGraph(Iterator<?> roots, @Nullable AliasDigester previous) {
        addReferences(roots, true, 0, 0);
        pendingVertices.stream()
                .filter(vertex -> vertex.object.getClass().isHidden())
                .forEach(lambdas::add);
        pendingVertices.removeIf(vertex -> vertex.object.getClass().isHidden());
        lambdas.forEach(this::addComponents);
        long lambdaDigest = sumHashes(lambdas);
        if (previous != null && hasSameRemainder(previous)) {
            return OptionalLong.of(lambdaDigest + previous.remainderDigest.orElseThrow());
        }
        pendingVertices.forEach(vertex -> frontier.add(vertex.createCopy()));
        for (Vertex vertex; (vertex = pendingVertices.poll()) != null; ) {
            if (exceedsLimit()) {
                return OptionalLong.empty();
            }
            addComponents(vertex);
        }
        long digest = sumHashes(verticesByObject.values());
        if (sumHashes(lambdas) == lambdaDigest && !frontier.isEmpty()) {
            remainderDigest = OptionalLong.of(digest - lambdaDigest);
        }
        return OptionalLong.of(digest);
    }

    private boolean hasSameRemainder(AliasDigester previous) {
        return previous.isReusable()
                && previous.verticesByObject.size() + lambdas.size() <= MAX_OBJECT_COUNT
                && lambdas.stream()
                        .noneMatch(
                                vertex ->
                                        previous.verticesByObject.containsKey(vertex.object)
                                                && !previous.lambdas.contains(
                                                        previous.verticesByObject.get(
                                                                vertex.object)))
                && previous.frontier.size() == pendingVertices.size()
                && previous.frontier.stream()
                        .allMatch(
                                vertex ->
                                        vertex.hasEqualState(verticesByObject.get(vertex.object)));
    }

    private void addComponents(Vertex vertex) {
        Shape shape = digester.shapes.getShape(vertex.object.getClass());
        if (shape.kind() != Kind.PRIMITIVE_ARRAY) {
            addReferences(
                    digester.shapes.listComponents(vertex.object, shape).iterator(),
                    true,
                    vertex.label,
                    vertex.depth + 1);
        }
    }

    private static long sumHashes(Collection<Vertex> vertices) {
        return vertices.stream()
                .mapToLong(vertex -> HASHER.hashLongLongToLong(vertex.label, vertex.referenceSum))
                .sum();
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
