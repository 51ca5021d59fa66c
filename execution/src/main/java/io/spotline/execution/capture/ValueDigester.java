package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.capture.ValueShapes.Elements;
import io.spotline.execution.capture.ValueShapes.Kind;
import io.spotline.execution.capture.ValueShapes.Shape;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
 *
 * <p>Memory and time are bounded. A value beyond the bounds, or one that throws while it is read,
 * has the digest {@link #UNKNOWN_DIGEST}.
 */
final class ValueDigester {
    static final long UNKNOWN_DIGEST = 1;

    // Each takes up to about 300 bytes. Open are the path, and the unfinished cycles with their
    // edges.
    private static final int MAX_OPEN_ITEM_COUNT = 100_000;
    private static final int MAX_MEMOIZED_COUNT = 50_000;
    private static final long MAX_STEP_COUNT = 50_000_000;
    private static final Hasher64 HASHER = Hashing.xxh3_64();
    private static final int MAX_INLINE_STRING_LENGTH = 1024;
    // A smaller subgraph is digested again at each reference, so that a table's rows take no
    // memory.
    private static final int MIN_MEMOIZED_WEIGHT = 64;
    // Per depth, so that the rows of a table leave room for the values beside it.
    private static final int MAX_PINNED_COUNT_PER_DEPTH = 1000;
    private static final int MAX_PINNED_DEPTH = 8;
    // Each round extends by one reference what an object's digest covers of its cycle's structure.
    private static final int REFINEMENT_ROUND_COUNT = 4;

    /** The digest of a value, and the job's own classes of which it contains instances. */
    record Digest(long value, Set<Class<?>> ownTypes) {
        static final Digest UNKNOWN = new Digest(UNKNOWN_DIGEST, Set.of());
    }

    private record Edge(int position, Vertex target) {}

    private static final class Vertex {
        final Object object;
        final long visitIndex;
        Iterator<?> children;
        final int positionStep;
        // References within the vertex's own component.
        List<Edge> cyclicEdges = new ArrayList<>();
        long lowLink;
        int position;
        long childSum;
        long weight = 1;
        Set<Class<?>> ownTypes = Set.of();
        long digest;
        boolean isComplete;
        boolean isInCycle;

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

    final ShapeReader shapes;
    private final IdentityHashMap<Object, Vertex> verticesByObject = new IdentityHashMap<>();
    private final Deque<Vertex> incompleteVertices = new ArrayDeque<>();
    private final Set<Object> unknownValues = Collections.newSetFromMap(new IdentityHashMap<>());
    private long visitCount;
    private long openEdgeCount;

    /** How many more small objects are memoized at each depth. */
    private final int[] pinnableCountsByDepth = new int[MAX_PINNED_DEPTH];

    ValueDigester(ShapeReader shapes) {
        this.shapes = shapes;
    }

    /** While this is set, small objects keep their present digests too, even if they change. */
    void setPinning(boolean isPinning) {
        Arrays.fill(pinnableCountsByDepth, isPinning ? MAX_PINNED_COUNT_PER_DEPTH : 0);
    }

    private boolean tryPin(int depth) {
        if (depth >= MAX_PINNED_DEPTH || pinnableCountsByDepth[depth] == 0) {
            return false;
        }
        pinnableCountsByDepth[depth]--;
        return true;
    }

    Digest digestValue(@Nullable Object value) {
        if (value == null || isScalar(value)) {
            return new Digest(hashScalar(value), Set.of());
        }
        Vertex root = verticesByObject.get(value);
        if (root != null) {
            return new Digest(root.digest, root.ownTypes);
        }
        Set<Class<?>> ownTypes = Set.of();
        try {
            ownTypes = shapes.getShape(value.getClass()).ownTypes();
            root = unknownValues.contains(value) ? null : traverseGraph(value);
        } catch (RuntimeException | LinkageError | StackOverflowError _) {
            // A library's collection can load its elements lazily, or change concurrently.
        }
        if (root != null) {
            if (!root.isInCycle && root.weight >= MIN_MEMOIZED_WEIGHT) {
                verticesByObject.put(value, root);
            }
            return new Digest(root.digest, root.ownTypes);
        }
        // The outermost objects are the ones that other functions are likely to share.
        incompleteVertices.reversed().stream()
                .limit(8)
                .forEach(vertex -> unknownValues.add(vertex.object));
        for (Vertex vertex : incompleteVertices) {
            ownTypes = mergeTypes(ownTypes, vertex.ownTypes);
            verticesByObject.remove(vertex.object);
        }
        incompleteVertices.clear();
        openEdgeCount = 0;
        return new Digest(UNKNOWN_DIGEST, ownTypes);
    }

    /** Returns the complete vertex of {@code value}, or null if it exceeds a bound. */
    private @Nullable Vertex traverseGraph(Object value) {
        Vertex root = openVertex(value);
        Deque<Vertex> path = new ArrayDeque<>(List.of(root));
        for (long stepCount = 0; !path.isEmpty(); stepCount++) {
            if (stepCount == MAX_STEP_COUNT
                    || incompleteVertices.size() + openEdgeCount > MAX_OPEN_ITEM_COUNT) {
                return null;
            }
            Vertex vertex = path.getFirst();
            if (vertex.children.hasNext()) {
                Object child = vertex.children.next();
                if (child == null || isScalar(child)) {
                    vertex.addChild(hashScalar(child));
                } else if (verticesByObject.containsKey(child)) {
                    addEdge(vertex, verticesByObject.get(child));
                } else if (!unknownValues.isEmpty() && unknownValues.contains(child)) {
                    return null;
                } else {
                    path.push(openVertex(child));
                }
            } else {
                path.pop();
                vertex.children = Collections.emptyIterator();
                if (vertex.lowLink == vertex.visitIndex) {
                    completeComponent(vertex, path.size());
                }
                if (!path.isEmpty()) {
                    addEdge(path.getFirst(), vertex);
                }
            }
        }
        return root;
    }

    private void addEdge(Vertex parent, Vertex child) {
        parent.addChild(child);
        openEdgeCount += child.isComplete ? 0 : 1;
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
            List<?> components = shapes.listComponents(object, shape);
            vertex = new Vertex(object, visitCount++, components.iterator(), true);
            vertex.childSum = shape.typeDigest();
            vertex.ownTypes = shapes.findOwnTypes(object, shape);
            if (shape.kind() == Kind.PRIMITIVE_ARRAY) {
                vertex.weight += Array.getLength(object) / Long.BYTES;
            }
        }
        verticesByObject.put(object, vertex);
        incompleteVertices.push(vertex);
        return vertex;
    }

    private void completeComponent(Vertex root, int depth) {
        if (root.cyclicEdges.isEmpty()) {
            incompleteVertices.pop();
            root.digest = HASHER.hashLongLongToLong(root.childSum, 0);
            root.isComplete = true;
            if ((root.weight < MIN_MEMOIZED_WEIGHT && !tryPin(depth)) || isMemoFull()) {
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
        // A cycle is memoized whole or not at all, so that it is never entered halfway.
        boolean isMemoized = !isMemoFull();
        for (Vertex member : members) {
            openEdgeCount -= member.cyclicEdges.size();
            member.cyclicEdges = List.of();
            if (!isMemoized) {
                verticesByObject.remove(member.object);
            }
            member.digest = HASHER.hashLongLongToLong(member.digest, componentSum);
            member.ownTypes = root.ownTypes;
            member.weight = MIN_MEMOIZED_WEIGHT;
            member.isComplete = true;
            member.isInCycle = true;
        }
    }

    private boolean isMemoFull() {
        return verticesByObject.size() - incompleteVertices.size() > MAX_MEMOIZED_COUNT;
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
            case Boolean flag -> HASHER.hashLongLongToLong(4, flag ? 1 : 0);
            case Character character -> HASHER.hashLongLongToLong(5, character);
            default -> ValueShapes.hashText(value.toString());
        };
    }
}
