package io.spotline.execution.plan;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.execution.operator.StageReader;
import io.spotline.execution.pipe.SideFiles;
import io.spotline.execution.pipe.SideFiles.ContentDigest;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.Source;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the nodes of {@code pipe} and {@code pipeByKey} have in common. */
final class CommandNodes {
    /**
     * Stands for {@link ContentDigest} in fingerprints, which unfinished jobs keep at an upgrade.
     */
    static final String SIDE_FILE_TYPE_DESCRIPTION =
            "io.spotline.execution.pipe.SideFiles$Chunk[fileName java.lang.String String +, isFirst boolean boolean +, bytes [B byte[] +]";

    /** {@code function} is empty, or describes the batch function that the command runs. */
    record Description(Command command, String function) {
        @Override
        public String toString() {
            return formatCommand(command) + function;
        }
    }

    private CommandNodes() {}

    /** Returns the parents of a command's node: {@code input}, and its side files if it has any. */
    static List<Node> addSideFiles(Graph graph, Node input, Command command) {
        List<Source> sources = SideFiles.listSources(command);
        if (sources.isEmpty()) {
            return List.of(input);
        }
        BranchGraph branch = graph.findBranch();
        Node sharedNode = branch == null ? null : graph.sideFiles.findSharedNode(branch, sources);
        return List.of(input, sharedNode != null ? sharedNode : readSideFiles(graph, sources));
    }

    /**
     * Adds the nodes that read {@code sources}, of which there is at least one, and returns the
     * last.
     */
    static Node readSideFiles(Graph graph, List<Source> sources) {
        StageReader<ContentDigest> reader = SideFiles::emitDigest;
        // No stream, because its frames would count as the operators' call site.
        Dataset<ContentDigest> sideFiles = null;
        for (Source source : sources) {
            Dataset<ContentDigest> digests =
                    graph.addDataset(
                            "side files",
                            new Operation.Read(source, reader),
                            ContentDigest.class,
                            List.of(),
                            source.getGlob());
            sideFiles = sideFiles == null ? digests : sideFiles.union(digests);
        }
        return ((GraphDataset<?>) Objects.requireNonNull(sideFiles)).node;
    }

    /** Returns the parameter of a command's node. */
    static Description describeCommand(Command command) {
        return new Description(command, "");
    }

    /**
     * The text is that of earlier releases, whose unfinished jobs have it in their fingerprints.
     */
    private static String formatCommand(Command command) {
        return "Command[arguments="
                + command.arguments()
                + ", sideFileGlobs="
                + command.sideFileGlobs()
                + ", batchBytes="
                + command.batchBytes()
                + (command.sideDirectories().isEmpty()
                        ? ""
                        : ", sideDirectories=" + command.sideDirectories())
                + (command.isDeterministic() ? "" : ", nondeterministic")
                + (command.environmentUri().isEmpty()
                        ? ""
                        : ", environment=" + command.environmentUri())
                + "]";
    }

    /** Returns null if a task with {@code command} needs no more than any other task. */
    static @Nullable CommandResources findResources(Command command) {
        return command.coreCount() == 1 && command.memoryBytes() == 0
                ? null
                : CommandResources.newBuilder()
                        .setCoreCount(command.coreCount())
                        .setMemoryBytes(command.memoryBytes())
                        .build();
    }
}
