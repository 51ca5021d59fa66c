package io.spotline.execution.plan;

import io.spotline.protocol.message.SideFileSources;
import io.spotline.protocol.message.Source;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns side files that several branches name into a shared dataset, so that one stage reads them.
 * That changes no byte of a branch.
 */
final class SharedSideFiles {
    /** A branch, by its scatter and the index of its item. */
    record Owner(GraphScatter<?, ?> scatter, int itemIndex) {}

    private final Graph graph;
    private final Map<List<Source>, Node> nodesBySources = new LinkedHashMap<>();
    private final Map<List<Source>, Owner> ownersBySources = new HashMap<>();
    private final Set<Owner> outdatedOwners = new LinkedHashSet<>();
    private final Set<Node> sharedNodes = new HashSet<>();
    private boolean isFixed;

    SharedSideFiles(Graph graph) {
        this.graph = graph;
    }

    /**
     * Returns the node that reads {@code sources} for {@code branch}, or null if that is the only
     * reader.
     */
    @Nullable Node findSharedNode(BranchGraph branch, List<Source> sources) {
        if (!isFixed && !nodesBySources.containsKey(sources)) {
            Owner reader = new Owner(branch.scatter, branch.itemIndex);
            Owner owner = ownersBySources.computeIfAbsent(sources, _ -> reader);
            if (!owner.equals(reader)) {
                outdatedOwners.add(owner);
                addSharedNode(sources);
            }
        }
        return nodesBySources.get(sources);
    }

    private void addSharedNode(List<Source> sources) {
        Node node = graph.defineBeforeScatters(() -> CommandNodes.readSideFiles(graph, sources));
        nodesBySources.put(sources, node);
        sharedNodes.add(node);
    }

    void removeOwner(Owner owner) {
        ownersBySources.values().removeIf(owner::equals);
    }

    boolean isShared(Node node) {
        return sharedNodes.contains(node);
    }

    /**
     * Stops sharing further files. Returns the branches that must be defined again to read the
     * shared ones.
     */
    Set<Owner> fixSharedFiles() {
        isFixed = true;
        ownersBySources.clear();
        return outdatedOwners;
    }

    List<SideFileSources> listSharedFiles() {
        return nodesBySources.keySet().stream()
                .map(sources -> SideFileSources.newBuilder().addAllSources(sources).build())
                .toList();
    }

    /** Shares exactly the result of {@link #listSharedFiles} at the submission. */
    void restoreSharedFiles(List<SideFileSources> sharedFiles) {
        sharedFiles.forEach(files -> addSharedNode(files.getSourcesList()));
        isFixed = true;
    }
}
