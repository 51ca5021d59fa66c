package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.capture.ValueShapes.Elements;
import io.spotline.execution.capture.ValueShapes.Kind;
import io.spotline.execution.capture.ValueShapes.Shape;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes a Merkle hash of an object graph of any depth, in time linear in its size.
 *
 * <p>An object's digest covers the sum of a hash of each child and its position, and the elements
 * of an unordered collection all have position 0. The objects of a cycle are digested together, as
 * a strongly connected component from Tarjan's algorithm, so no digest depends on the traversal
 * order.
 */
final class ValueDigester {
    private static final Hasher64 HASHER = Hashing.xxh3_64();
    private static final int MAX_INLINE_STRING_LENGTH = 1024;
    // A smaller subgraph is digested again at each reference, so that a table's rows take no
    // memory.
    private static final int MIN_MEMOIZED_WEIGHT = 64;
    // Each round extends by one reference what an object's digest covers of its cycle's structure.
    private static final int REFINEMENT_ROUND_COUNT = 4;

    /** The digest of a value, and the job's own classes of which it contains instances. */
    record Digest(long value, Set<Class<?>> ownTypes) {}

    private record Edge(int position, Vertex target) {}

    private static final class Vertex {
        final Object object;
        final long visitIndex;
        final Iterator<?> children;
        final int positionStep;
        // References within the vertex's own component.
        final List<Edge> cyclicEdges = new ArrayList<>();
        long lowLink;
        int position;
        long childSum;
        long weight = 1;
        Set<Class<?>> ownTypes = Set.of();
        long digest;
        boolean isComplete;

        Vertex(Object object, long visitIndex, Iterator<?> children, boolean isOrdered) {
            this.object = object;
            this.visitIndex = visitIndex;
            this.lowLink = visitIndex;
            this.children = children;
            this.positionStep = isOrdered ? 1 : 0;
        }

        void addChild(long childDigest) {
            childSum += HASHER.hashLongLongToLong(position, childDigest);
            position += positionStep;
            weight++;
        }

        void addChild(Vertex child) {
            ownTypes = mergeTypes(ownTypes, child.ownTypes);
            if (child.isComplete) {
                weight = Math.min(weight + child.weight, MIN_MEMOIZED_WEIGHT);
                addChild(child.digest);
            } else {
                lowLink = Math.min(lowLink, child.lowLink);
                cyclicEdges.add(new Edge(position, child));
                position += positionStep;
            }
        }
    }

    private final ValueShapes shapes;
    private final IdentityHashMap<Object, Vertex> verticesByObject = new IdentityHashMap<>();
    private final Deque<Vertex> incompleteVertices = new ArrayDeque<>();
    private long visitCount;

    ValueDigester(ValueShapes shapes) {
        this.shapes = shapes;
    }

    Digest digestValue(@Nullable Object value) {
        if (value == null || isScalar(value)) {
            return new Digest(hashScalar(value), Set.of());
        }
        Vertex root = verticesByObject.get(value);
        if (root == null) {
            root = openVertex(value);
            traverseGraph(root);
        }
        return new Digest(root.digest, root.ownTypes);
    }

    private void traverseGraph(Vertex root) {
        Deque<Vertex> path = new ArrayDeque<>(List.of(root));
        while (!path.isEmpty()) {
            Vertex vertex = path.getFirst();
            if (vertex.children.hasNext()) {
                Object child = vertex.children.next();
                if (child == null || isScalar(child)) {
                    vertex.addChild(hashScalar(child));
                } else if (verticesByObject.containsKey(child)) {
                    vertex.addChild(verticesByObject.get(child));
                } else {
                    path.push(openVertex(child));
                }
            } else {
                path.pop();
                if (vertex.lowLink == vertex.visitIndex) {
                    completeComponent(vertex);
                }
                if (!path.isEmpty()) {
                    path.getFirst().addChild(vertex);
                }
            }
        }
    }

    private Vertex openVertex(Object object) {
        Vertex vertex;
        if (object instanceof Elements(Iterator<?> iterator, boolean isOrdered)) {
            vertex = new Vertex(object, visitCount++, iterator, isOrdered);
        } else if (object instanceof String text) {
            vertex =
                    new Vertex(
                            text,
                            visitCount++,
                            List.of(ValueShapes.hashText(text)).iterator(),
                            true);
            vertex.weight = MIN_MEMOIZED_WEIGHT;
        } else {
            Shape shape = shapes.getShape(object.getClass());
            vertex =
                    new Vertex(
                            object,
                            visitCount++,
                            ValueShapes.listComponents(object, shape).iterator(),
                            true);
            vertex.childSum = shape.typeDigest();
            vertex.ownTypes = shape.ownTypes();
            if (shape.kind() == Kind.PRIMITIVE_ARRAY) {
                vertex.weight += Array.getLength(object) / Long.BYTES;
            }
        }
        verticesByObject.put(object, vertex);
        incompleteVertices.push(vertex);
        return vertex;
    }

    private void completeComponent(Vertex root) {
        if (root.cyclicEdges.isEmpty()) {
            incompleteVertices.pop();
            root.digest = HASHER.hashLongLongToLong(root.childSum, 0);
            root.isComplete = true;
            if (root.weight < MIN_MEMOIZED_WEIGHT) {
                verticesByObject.remove(root.object);
            }
            return;
        }
        List<Vertex> members = new ArrayList<>();
        do {
            members.add(incompleteVertices.pop());
        } while (members.getLast().visitIndex != root.visitIndex);
        long[] digests = new long[members.size()];
        for (int round = 0; round <= REFINEMENT_ROUND_COUNT; round++) {
            for (int index = 0; index < digests.length; index++) {
                long edgeSum = 0;
                for (Edge edge : members.get(index).cyclicEdges) {
                    edgeSum += HASHER.hashLongLongToLong(edge.position(), edge.target().digest);
                }
                digests[index] = HASHER.hashLongLongToLong(members.get(index).childSum, edgeSum);
            }
            for (int index = 0; index < digests.length; index++) {
                members.get(index).digest = digests[index];
            }
        }
        long componentSum = 0;
        for (long digest : digests) {
            componentSum += digest;
        }
        for (Vertex member : members) {
            member.digest = HASHER.hashLongLongToLong(member.digest, componentSum);
            member.ownTypes = root.ownTypes;
            member.weight = MIN_MEMOIZED_WEIGHT;
            member.isComplete = true;
        }
    }

    private static Set<Class<?>> mergeTypes(Set<Class<?>> types, Set<Class<?>> otherTypes) {
        if (types.isEmpty()) {
            return otherTypes;
        }
        if (types.containsAll(otherTypes)) {
            return types;
        }
        Set<Class<?>> union = new HashSet<>(types);
        union.addAll(otherTypes);
        return union;
    }

    private static boolean isScalar(Object value) {
        return value instanceof String text
                ? text.length() <= MAX_INLINE_STRING_LENGTH
                : value instanceof Long
                        || value instanceof Integer
                        || value instanceof Double
                        || value instanceof Boolean
                        || value instanceof Character;
    }

    private static long hashScalar(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case Long number -> HASHER.hashLongLongToLong(1, number);
            case Integer number -> HASHER.hashLongLongToLong(2, number);
            case Double number -> HASHER.hashLongLongToLong(3, Double.doubleToLongBits(number));
            default -> ValueShapes.hashText(value.toString());
        };
    }
}
