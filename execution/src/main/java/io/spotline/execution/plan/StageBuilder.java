package io.spotline.execution.plan;

import io.spotline.api.Command;
import io.spotline.execution.operator.OperatorContext.Rejection;
import io.spotline.execution.operator.OperatorFactory;
import io.spotline.execution.operator.OutputFactory;
import io.spotline.execution.operator.StageReader;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stage that has a reader and some operators, but no output yet. */
final class StageBuilder {
    static final int NO_SIDE_INPUT = -1;

    final Stage.Builder stage = Stage.newBuilder();
    private final PlannedStage.Step<StageReader<?>> reader;
    private final List<PlannedStage.Step<OperatorFactory<?, ?>>> operators = new ArrayList<>();
    private final List<Node> operatorNodes = new ArrayList<>();
    private final Node readerNode;
    private final List<Node> fusedNodes = new ArrayList<>();
    private final Class<?> readerType;
    private List<EntryLayout> keyLayouts = List.of();
    private Deque<StageInput> inputs = new ArrayDeque<>();
    private @Nullable Command firstCommand;
    private boolean hasReaderCommand;
    // The tree of the fused producers, with the index of the input that each one replaces.
    private String fusionSignature = "";
    private String lastName;
    private @Nullable String lastUserName;

    /** The reader's side input, if it uses one, is input 0. */
    StageBuilder(Node node, StageReader<?> reader) {
        this.reader = new PlannedStage.Step<>(node.name, 0, reader);
        this.lastName = node.name;
        readerNode = node;
        readerType = node.recordType;
        addName(node);
    }

    private StageBuilder(StageBuilder original) {
        stage.mergeFrom(original.stage.build());
        reader = original.reader;
        inputs.addAll(original.inputs);
        operators.addAll(original.operators);
        operatorNodes.addAll(original.operatorNodes);
        readerNode = original.readerNode;
        fusedNodes.addAll(original.fusedNodes);
        fusionSignature = original.fusionSignature;
        readerType = original.readerType;
        keyLayouts = original.keyLayouts;
        firstCommand = original.firstCommand;
        hasReaderCommand = original.hasReaderCommand;
        lastName = original.lastName;
        lastUserName = original.lastUserName;
    }

    /**
     * Puts the steps of {@code producer}, which is discarded, and the omitted {@code shuffle}
     * before the steps so far. Returns them for the stage's {@link FusedReader}.
     */
    FusedReader.Producer fuseProducer(StageBuilder producer, Node shuffle, int inputIndex) {
        fusionSignature += inputIndex + "(" + producer.fusionSignature + ")";
        inputs.addAll(producer.inputs);
        keyLayouts = Stream.concat(keyLayouts.stream(), producer.keyLayouts.stream()).toList();
        List<String> laterNames = List.copyOf(stage.getOperatorNamesList());
        stage.clearOperatorNames()
                .addAllOperatorNames(producer.stage.getOperatorNamesList())
                .addOperatorNames(shuffle.name)
                .addAllOperatorNames(laterNames);
        fusedNodes.addAll(producer.fusedNodes);
        fusedNodes.add(producer.readerNode);
        fusedNodes.addAll(producer.operatorNodes);
        fusedNodes.add(shuffle);
        return new FusedReader.Producer(
                shuffle.name, producer.reader, List.copyOf(producer.operators));
    }

    /** Adds an input whose keys the reader treats each by itself. */
    void addKeyedInput(int stageIndex, EntryLayout layout) {
        addInput(stageIndex, InputKind.INPUT_KIND_SHUFFLE);
        keyLayouts = Stream.concat(keyLayouts.stream(), Stream.of(layout)).toList();
    }

    /** Returns a stage with the same tasks and the same records so far. */
    StageBuilder copyBuilder() {
        return new StageBuilder(this);
    }

    /**
     * Returns whether {@code command} can join this stage. The processes of a stage run at the same
     * time, and every attempt of a divided task repeats what precedes the first pipe.
     */
    boolean acceptsCommand(Command command) {
        return firstCommand == null
                || (!hasReaderCommand
                        && !stage.hasCommandResources()
                        && CommandNodes.findResources(command) == null);
    }

    /** Call for each command; {@code isReader} if the stage's reader runs it. */
    void addCommand(Command command, boolean isReader) {
        stage.setIsNondeterministic(!command.isDeterministic());
        stage.setUsesEnvironment(stage.getUsesEnvironment() || !command.environmentUri().isEmpty());
        if (firstCommand == null) {
            firstCommand = command;
            hasReaderCommand = isReader;
            Optional.ofNullable(CommandNodes.findResources(command))
                    .ifPresent(stage::setCommandResources);
        }
    }

    /** Returns the index of the input. */
    int addSideFiles(int stageIndex) {
        return addInput(
                StageInput.newBuilder()
                        .setStageIndex(stageIndex)
                        .setKind(InputKind.INPUT_KIND_BROADCAST)
                        .setIsSideFiles(true)
                        .build());
    }

    int getOperatorCount() {
        return operators.size();
    }

    /** Returns the index of the input. Steps share a broadcast input. */
    int addInput(int stageIndex, InputKind kind) {
        StageInput input = StageInput.newBuilder().setStageIndex(stageIndex).setKind(kind).build();
        if (kind == InputKind.INPUT_KIND_BROADCAST && inputs.contains(input)) {
            return List.copyOf(inputs).indexOf(input);
        }
        return addInput(input);
    }

    int addInput(StageInput input) {
        inputs.add(input);
        return inputs.size() - 1;
    }

    /** Appends the inputs of {@code source}, which is discarded. Copies only the shorter list. */
    void takeInputs(StageBuilder source) {
        if (inputs.size() < source.inputs.size()) {
            inputs.reversed().forEach(source.inputs::addFirst);
            inputs = source.inputs;
        } else {
            inputs.addAll(source.inputs);
        }
    }

    void addOperator(Node node, OperatorFactory<?, ?> factory, int sideInputIndex) {
        boolean followsDelay = operatorNodes.stream().anyMatch(StageBuilder::canDelayRecords);
        operators.add(
                new PlannedStage.Step<>(
                        node.name,
                        sideInputIndex,
                        followsDelay ? factory.withRejection(Rejection.BY_PARTITION) : factory));
        operatorNodes.add(node);
        node.configureStage.accept(stage);
        addName(node);
    }

    private static boolean canDelayRecords(Node node) {
        return node.operation instanceof Operation.Narrow narrow
                && (narrow.state() == Operation.State.PER_BATCH
                        || narrow.state() == Operation.State.PER_PARTITION);
    }

    /**
     * Returns the name that the job gave to its last named operator here, or else the last name.
     */
    String getName() {
        return lastUserName != null ? lastUserName : lastName;
    }

    /** Lets the stage's tasks end in runs, if no operator with state precedes the output. */
    void allowRuns(boolean isCombined) {
        DivisionPlan division = planDivision();
        if (division == null || division.cutIndex() < operators.size()) {
            return;
        }
        if (!isCombined) {
            stage.setRunBoundaries(RunBoundaries.RUN_BOUNDARIES_ANY);
        } else if (division.gate() == DivisionPlan.Gate.KEYS) {
            stage.setRunBoundaries(RunBoundaries.RUN_BOUNDARIES_STEPS);
        }
    }

    private @Nullable DivisionPlan planDivision() {
        return DivisionPlan.planDivision(reader.code(), readerType, keyLayouts, operatorNodes);
    }

    PlannedStage buildStage(
            String name,
            OutputKind kind,
            Node outputNode,
            OutputFactory<?> output,
            int sideInputIndex) {
        if (!outputNode.name.equals(lastName)) {
            stage.addOperatorNames(outputNode.name);
        }
        DivisionPlan division = planDivision();
        if (division != null) {
            stage.setDivision(division.getKind())
                    .setHasDefaultPipeBatches(
                            division.gate() == DivisionPlan.Gate.BATCHES
                                    && firstCommand != null
                                    && firstCommand.batchBytes() == Command.DEFAULT_BATCH_BYTES);
        }
        StageContent content = new StageContent();
        content.addSignature(fusionSignature);
        fusedNodes.forEach(content::addNode);
        content.addNode(readerNode);
        operatorNodes.forEach(content::addNode);
        content.addNode(outputNode);
        operators.forEach(step -> content.addSignature("side input " + step.sideInputIndex()));
        return new PlannedStage(
                stage.setName(name).setOutputKind(kind).addAllInputs(inputs).build(),
                reader,
                List.copyOf(operators),
                new PlannedStage.Step<>(outputNode.name, sideInputIndex, output),
                division,
                content);
    }

    private void addName(Node node) {
        stage.addOperatorNames(node.name);
        lastName = node.name;
        if (node.isNamedByUser) {
            lastUserName = node.name;
        }
    }
}
