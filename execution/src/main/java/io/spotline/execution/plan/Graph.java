package io.spotline.execution.plan;

import static java.lang.invoke.MethodType.methodType;

import com.dynatrace.hash4j.hashing.HashSink;
import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.api.Branches;
import io.spotline.api.Counter;
import io.spotline.api.Dataset;
import io.spotline.api.FileSink;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.execution.capture.OperatorFunctions;
import io.spotline.execution.pipe.SideFiles;
import io.spotline.execution.task.SideOutputCollector;
import io.spotline.format.codec.DataType;
import io.spotline.format.sink.LineFormat;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.RejectsOutput;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes of a job in the order of their definition, which is a topological order. */
final class Graph {
    private static final int MAX_NODE_COUNT = 1_000_000;
    private static final int MAX_GLOB_NAME_LENGTH = 48;
    private static final int MAX_NAME_LENGTH = 200;
    private static final Pattern COUNTER_NAME =
            Pattern.compile("(?!\\s*$)[^\\p{Cc}\\p{Cs}]{1,100}");
    private static final long DEFAULT_BROADCAST_LIMIT_BYTES = 256 << 20;
    private static final Pattern OUTPUT_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}");
    private static final Set<Class<?>> API_IMPLEMENTATIONS =
            Set.of(
                    Pipeline.class,
                    Dataset.class,
                    Graph.class,
                    GraphPipeline.class,
                    GraphDataset.class,
                    FileSink.class,
                    GraphFileSink.class,
                    GraphFileSink.Steps.class,
                    KeyedDataset.class,
                    OverlapJoin.class,
                    ApproximateAggregates.class,
                    GraphKeyedDataset.class,
                    CommandNodes.class,
                    GraphScatter.class,
                    SharedSideFiles.class);
    private static final int MIN_HEADER_DEFINITIONS_PLAN_VERSION = 4;
    private static final StackWalker STACK_WALKER =
            StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /** See {@code StageGraph.plan_version}. */
    final int planVersion;

    /** See {@code StageGraph.has_tsv_columns}. */
    boolean hasTsvColumns;

    /** Whether the format of a source can call {@code FileSplit.reportDefinition}. */
    boolean hasHeaderDefinitions;

    private final List<Node> nodes = new ArrayList<>();
    private final Map<Class<?>, String> typeDescriptions =
            new HashMap<>(
                    Map.of(SideFiles.ContentDigest.class, CommandNodes.SIDE_FILE_TYPE_DESCRIPTION));
    private final Set<String> outputNames = new HashSet<>();
    private long broadcastLimitBytes = DEFAULT_BROADCAST_LIMIT_BYTES;
    private boolean hasDefaultBroadcastLimit = true;
    private boolean isClosed;
    private final List<String> counterNames = new ArrayList<>();
    private @Nullable RejectsOutput rejectsOutput;

    final SharedSideFiles sideFiles = new SharedSideFiles(this);
    final SharedKeys sharedKeys = new SharedKeys(this);
    private final List<GraphScatter<?, ?>> scatters = new ArrayList<>();

    /** The shared side files, which are defined last and planned first. */
    private final List<Node> leadingNodes = new ArrayList<>();

    /**
     * The first spelling of each output of branches, and its scatter, by the name in lower case.
     */
    private final Map<String, Map.Entry<String, GraphScatter<?, ?>>> branchOutputsByName =
            new HashMap<>();

    /** The branch that is being defined. */
    private volatile @Nullable BranchGraph branch;

    Graph(int planVersion) {
        this.planVersion = planVersion;
    }

    /**
     * Adds a node, named after {@code kind} and the caller's source line.
     *
     * @param parameters values for the fingerprint; those that are classes must be supported types
     */
    Node addNode(
            String kind,
            Operation operation,
            Class<?> recordType,
            List<Node> parents,
            Object... parameters) {
        checkOpen();
        BranchGraph currentBranch = findBranch();
        if ((currentBranch == null ? nodes : currentBranch.nodes).size() == MAX_NODE_COUNT) {
            throw new IllegalArgumentException(
                    "The job exceeds the limit of " + MAX_NODE_COUNT + " operators");
        }
        String signature = formatSignature(kind, recordType, parameters);
        String name =
                kind
                        + " at "
                        + (currentBranch == null ? findCallSite() : addCallSite(currentBranch));
        Node node;
        if (currentBranch != null) {
            node = currentBranch.addNode(operation, recordType, parents, signature, name);
        } else {
            node = new Node(nodes.size(), operation, recordType, parents, signature, name);
            nodes.add(node);
        }
        node.contentSignature =
                Signatures.encodeValue(listSignatureValues(kind, recordType, parameters));
        return node;
    }

    String formatSignature(String kind, Class<?> recordType, Object... parameters) {
        return listSignatureValues(kind, recordType, parameters).stream()
                .map(String::valueOf)
                .collect(Collectors.joining(" "));
    }

    private List<Object> listSignatureValues(
            String kind, Class<?> recordType, Object... parameters) {
        List<Object> values = new ArrayList<>(List.of(kind, describeType(recordType)));
        for (Object parameter : parameters) {
            values.add(parameter instanceof Class<?> type ? describeType(type) : parameter);
        }
        return values;
    }

    <R> GraphDataset<R> addDataset(
            String kind,
            Operation operation,
            Class<R> recordType,
            List<Node> parents,
            Object... parameters) {
        Class<R> type = wrapType(recordType);
        return new GraphDataset<>(this, addNode(kind, operation, type, parents, parameters), type);
    }

    /** Names are unique regardless of case, because some file systems ignore it. */
    void reserveOutputName(String outputName) {
        if (!OUTPUT_NAME.matcher(outputName).matches()) {
            throw new IllegalArgumentException(
                    "outputName=\"%s\" must match %s".formatted(outputName, OUTPUT_NAME));
        }
        String key = outputName.toLowerCase(Locale.ROOT);
        BranchGraph currentBranch = findBranch();
        if (currentBranch == null
                ? !outputNames.add(key)
                : !reserveBranchOutput(currentBranch, key, outputName)) {
            throw new IllegalArgumentException(
                    "outputName=\"%s\" is used by another output".formatted(outputName));
        }
    }

    /** The branches of one scatter share an output. */
    private boolean reserveBranchOutput(BranchGraph writer, String key, String outputName) {
        Map.Entry<String, GraphScatter<?, ?>> output = Map.entry(outputName, writer.scatter);
        return !outputNames.contains(key)
                && writer.outputNames.add(key)
                && branchOutputsByName.computeIfAbsent(key, _ -> output).equals(output);
    }

    static void checkName(String name) {
        if (name.isBlank()
                || name.length() > MAX_NAME_LENGTH
                || name.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException(
                    "name=\"%s\" must have 1 to %d printable characters"
                            .formatted(name, MAX_NAME_LENGTH));
        }
    }

    <T, B extends @Nullable Object> Branches<B> addScatter(
            List<T> items,
            Function<? super T, String> getName,
            Function<? super T, B> defineBranch) {
        checkOutsideBranch("scatter");
        sharedKeys.addCountingNodes();
        GraphScatter<T, B> scatter =
                new GraphScatter<>(this, scatters.size(), items, getName, defineBranch);
        scatters.add(scatter);
        return scatter;
    }

    List<GraphScatter<?, ?>> getScatters() {
        return scatters;
    }

    /** Returns the branch that this thread is defining. */
    @Nullable BranchGraph findBranch() {
        BranchGraph current = branch;
        return current != null && current.thread.equals(Thread.currentThread()) ? current : null;
    }

    /** Adds the nodes of {@code definition} to {@code newBranch}. Calls must not overlap. */
    <R> R defineInBranch(BranchGraph newBranch, Supplier<R> definition) {
        branch = newBranch;
        try {
            return definition.get();
        } finally {
            branch = null;
        }
    }

    /**
     * Adds the nodes of {@code definition}, which read no other node, for all scatters to share.
     */
    Node defineBeforeScatters(Supplier<Node> definition) {
        BranchGraph currentBranch = branch;
        int firstIndex = nodes.size();
        branch = null;
        isClosed = false;
        try {
            return definition.get();
        } finally {
            leadingNodes.addAll(nodes.subList(firstIndex, nodes.size()));
            isClosed = true;
            branch = currentBranch;
        }
    }

    void setSharedNodes(GraphScatter<?, ?> scatter, List<Integer> nodeIndexes) {
        scatter.node.parents.clear();
        nodeIndexes.forEach(index -> scatter.node.parents.add(nodes.get(index)));
    }

    /** Adds what the branches have declared at submission, of which a worker defines only some. */
    void restoreDeclarations(StageGraph submitted) {
        counterNames.addAll(
                submitted
                        .getCounterNamesList()
                        .subList(counterNames.size(), submitted.getCounterNamesCount()));
        hasTsvColumns |= submitted.getHasTsvColumns();
        hasHeaderDefinitions |= submitted.getHasHeaderDefinitions();
    }

    void checkOutsideBranch(String methodName) {
        checkOpen();
        if (findBranch() != null) {
            throw new IllegalArgumentException(methodName + " cannot be called in a branch");
        }
    }

    void setBroadcastLimit(long limitBytes) {
        checkOutsideBranch("setBroadcastLimit");
        if (limitBytes < 0) {
            throw new IllegalArgumentException("limitBytes=" + limitBytes + " is negative");
        }
        broadcastLimitBytes = limitBytes;
        hasDefaultBroadcastLimit = false;
    }

    Counter getCounter(String name) {
        if (!isOpen()) {
            throw new IllegalStateException(
                    "Call getCounter in Job.define, and let the function capture the counter");
        }
        if (!COUNTER_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "The counter name=\"%s\" must have 1 to 100 printable characters"
                            .formatted(name));
        }
        if (!counterNames.contains(name)) {
            if (counterNames.size() == SideOutputs.MAX_COUNTER_COUNT) {
                throw new IllegalArgumentException(
                        "The job exceeds the limit of "
                                + SideOutputs.MAX_COUNTER_COUNT
                                + " counters");
            }
            counterNames.add(name);
        }
        return SideOutputCollector.createCounter(name, counterNames.indexOf(name));
    }

    boolean hasCounters() {
        return !counterNames.isEmpty();
    }

    void allowBadRecords(int maxCount, String outputName) {
        checkOpen();
        if (rejectsOutput != null || !nodes.isEmpty()) {
            throw new IllegalArgumentException(
                    "Call allowBadRecords once, before the job's first source");
        }
        if (maxCount < 0 || maxCount > SideOutputs.MAX_REJECTED_RECORD_COUNT) {
            throw new IllegalArgumentException(
                    "maxCount=%d is not between 0 and %d; write more records than that to an ordinary output"
                            .formatted(maxCount, SideOutputs.MAX_REJECTED_RECORD_COUNT));
        }
        reserveOutputName(outputName);
        rejectsOutput =
                RejectsOutput.newBuilder()
                        .setOutputName(outputName)
                        .setMaxRecordCount(maxCount)
                        .build();
    }

    boolean allowsBadRecords() {
        return rejectsOutput != null;
    }

    /** Returns a graph with only the counters and the rejects output. */
    StageGraph getSideOutputDeclarations() {
        StageGraph.Builder declarations =
                StageGraph.newBuilder()
                        .addAllCounterNames(counterNames)
                        .setHasHeaderDefinitions(
                                hasHeaderDefinitions
                                        && planVersion >= MIN_HEADER_DEFINITIONS_PLAN_VERSION);
        return (rejectsOutput == null ? declarations : declarations.setRejectsOutput(rejectsOutput))
                .build();
    }

    boolean hasDefaultBroadcastLimit() {
        return hasDefaultBroadcastLimit;
    }

    long getBroadcastLimitBytes() {
        return broadcastLimitBytes;
    }

    boolean isOpen() {
        return !isClosed || findBranch() != null;
    }

    void checkOpen() {
        if (!isOpen()) {
            throw new IllegalStateException("Operators can be added only while Job.define runs");
        }
    }

    /** Ends the definition, except for that of branches. */
    void closeGraph() {
        sharedKeys.removeNodesUnlessCounting();
        isClosed = true;
    }

    /** Call once all branches have been defined. */
    void checkHasOutput() {
        if (outputNames.size() + branchOutputsByName.size() == (allowsBadRecords() ? 1 : 0)) {
            throw new IllegalArgumentException(
                    "The job has no output; call writeText, writeTsv or another write method");
        }
    }

    /** Returns the nodes outside branches in topological order. */
    List<Node> listNodes() {
        return Stream.concat(
                        leadingNodes.stream(),
                        nodes.subList(0, nodes.size() - leadingNodes.size()).stream())
                .toList();
    }

    BitSet findUsedNodeIndexes() {
        return findUsedIndexes(listNodes());
    }

    /** Returns the indexes of the nodes that lead to an output or to another graph. */
    private static BitSet findUsedIndexes(List<Node> sortedNodes) {
        BitSet usedIndexes = new BitSet();
        for (Node node : sortedNodes.reversed()) {
            if (node.operation.isTerminal() || usedIndexes.get(node.nodeIndex)) {
                usedIndexes.set(node.nodeIndex);
                node.parents.forEach(parent -> usedIndexes.set(parent.nodeIndex));
            }
        }
        return usedIndexes;
    }

    /** Returns the operators that are used, in the order of {@code sortedNodes}. */
    static List<OperatorFunctions> listOperatorFunctions(List<Node> sortedNodes) {
        BitSet usedIndexes = findUsedIndexes(sortedNodes);
        return sortedNodes.stream()
                .filter(node -> usedIndexes.get(node.nodeIndex))
                .map(node -> new OperatorFunctions(node.name, node.recordType, node.functions))
                .toList();
    }

    static void hashNodes(List<Node> hashedNodes, HashSink hash) {
        for (Node node : hashedNodes) {
            hash.putString(node.signature).putInt(node.parents.size());
            node.parents.forEach(parent -> hash.putInt(parent.nodeIndex));
        }
    }

    /** Returns the stages for reports. Those that read files are named after their glob too. */
    List<Stage> nameSourceStages(List<PlannedStage> stages) {
        Set<String> userNames =
                nodes.stream()
                        .filter(node -> node.isNamedByUser)
                        .map(node -> node.name)
                        .collect(Collectors.toSet());
        return stages.stream()
                .map(PlannedStage::stage)
                .map(
                        stage ->
                                stage.getSource().getGlob().isEmpty()
                                                || !stage.getOutputName().isEmpty()
                                                || userNames.contains(stage.getName())
                                        ? stage
                                        : prependGlob(stage))
                .toList();
    }

    private static Stage prependGlob(Stage stage) {
        String glob = stage.getSource().getGlob().replaceAll("\\p{Cc}", "?");
        if (glob.codePointCount(0, glob.length()) > MAX_GLOB_NAME_LENGTH) {
            glob =
                    "..."
                            + glob.substring(
                                    glob.offsetByCodePoints(glob.length(), -MAX_GLOB_NAME_LENGTH));
        }
        return stage.toBuilder().setName(glob + ": " + stage.getName()).build();
    }

    void addLineFormat(LineFormat<?> format) {
        hasTsvColumns |= format.tracksValues();
    }

    String computeFingerprint() {
        HashStream128 hash = Hashing.xxh3_128().hashStream();
        hashNodes(nodes, hash);
        // No bytes for a job that declares nothing.
        hash.putBytes(getSideOutputDeclarations().toByteArray());
        HashValue128 value = hash.get();
        return HexFormat.of().formatHex(value.toByteArray());
    }

    /** Replaces a primitive class such as {@code int.class}, which is also a {@code Class<T>}. */
    @SuppressWarnings("unchecked")
    static <T> Class<T> wrapType(Class<T> type) {
        return (Class<T>) methodType(type).wrap().returnType();
    }

    private String describeType(Class<?> type) {
        return typeDescriptions.computeIfAbsent(
                type, _ -> DataType.analyzeType(type).describeType());
    }

    /** Walking the stack takes four fifths of the time of a definition. */
    private String addCallSite(BranchGraph currentBranch) {
        int index = currentBranch.callSites.size();
        String callSite =
                index < currentBranch.earlierCallSites.size()
                        ? currentBranch.earlierCallSites.get(index)
                        : findCallSite();
        currentBranch.callSites.add(callSite);
        return callSite;
    }

    private String findCallSite() {
        return STACK_WALKER.walk(
                frames ->
                        frames.filter(
                                        frame ->
                                                !API_IMPLEMENTATIONS.contains(
                                                        frame.getDeclaringClass()))
                                .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                                .findFirst()
                                .orElseThrow());
    }
}
