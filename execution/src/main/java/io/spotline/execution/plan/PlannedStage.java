package io.spotline.execution.plan;

import io.spotline.execution.division.CutOperator;
import io.spotline.execution.division.OrdinalGate;
import io.spotline.execution.division.PieceCodec;
import io.spotline.execution.division.PieceOutput;
import io.spotline.execution.division.RunWriter;
import io.spotline.execution.operator.BucketOutput;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.operator.OperatorFactory;
import io.spotline.execution.operator.OutputFactory;
import io.spotline.execution.operator.StageReader;
import io.spotline.execution.operator.StageReaders;
import io.spotline.execution.operator.StoredReader;
import io.spotline.execution.plan.DivisionPlan.Gate;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.RangeEnvironment;
import io.spotline.execution.task.SideOutputCollector;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.DeepCopiers;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A stage with the code of its steps. The graph's types guarantee that adjacent steps match. Its
 * methods record a failure in their {@code task} instead of throwing it.
 */
record PlannedStage(
        Stage stage,
        Step<StageReader<?>> reader,
        List<Step<OperatorFactory<?, ?>>> operators,
        Step<OutputFactory<?>> output,
        @Nullable DivisionPlan division,
        StageContent content) {

    /** Returns a stage that no task runs. */
    static PlannedStage createPlaceholder(Stage stage) {
        StageReader<?> reader =
                (_, _) -> {
                    throw new IllegalStateException(stage.getName() + " has no tasks");
                };
        OutputFactory<?> output =
                _ -> {
                    throw new IllegalStateException(stage.getName() + " has no tasks");
                };
        return new PlannedStage(
                stage,
                new Step<>(stage.getName(), 0, reader),
                List.of(),
                new Step<>(stage.getName(), 0, output),
                null,
                new StageContent());
    }

    PlannedStage withStage(Stage newStage) {
        return new PlannedStage(newStage, reader, operators, output, division, content);
    }

    /** Moves the gate into the reader, if the stage's records are those of one stored input. */
    PlannedStage withOffsets() {
        List<StageInput> inputs = stage.getInputsList();
        if (division == null
                || division.gate() != Gate.RECORDS
                || division.gateIndex() > 0
                || !(reader.code() instanceof StoredReader)
                || stage.hasGather()
                || inputs.stream().filter(Positions::isMainInput).count() != 1
                || !Positions.isMainInput(inputs.getFirst())) {
            return this;
        }
        DivisionPlan plan = division.withGate(Gate.OFFSETS);
        return new PlannedStage(
                stage.toBuilder().setDivision(plan.getKind()).build(),
                reader,
                operators,
                output,
                plan,
                content);
    }

    record Step<F>(String name, int sideInputIndex, F code) {
        OperatorContext createContext(
                TaskContext task, @Nullable PositionGate gate, boolean isBehindCut) {
            return new OperatorContext(task, name, sideInputIndex, gate, isBehindCut);
        }
    }

    /**
     * Runs one attempt.
     *
     * @param interceptOutput receives the consumer of each step's records, from the last operator's
     *     to the reader's, and returns the consumer to use
     */
    void runTask(TaskContext task, UnaryOperator<Operator<Object>> interceptOutput) {
        RangeEnvironment range = task.getEnvironment().getRangeEnvironment();
        long runStep = task.getTask().getLayout().getRunStep();
        // A combiner's steps apply to an attempt that cannot be divided too.
        PositionGate gate =
                range != null
                        ? range.getGate()
                        : runStep > 1 ? new PositionGate(task.getTask()) : null;
        SideOutputCollector sideOutput = task.getSideOutput();
        if (sideOutput != null && gate != null && division != null && !division.isGateInReader()) {
            gate.setRangeListener(sideOutput::setInRange);
        }
        Chain chain = new Chain(task, interceptOutput, gate);
        chain.runSteps(
                () -> {
                    if (division != null && runStep == 0) {
                        runWithCut(chain, range, division);
                    } else if (division != null && range != null) {
                        writeRuns(chain, range);
                    } else {
                        chain.addOutput();
                        chain.addOperators(0, operators.size());
                        chain.readRecords();
                    }
                    chain.finishOperators(0);
                });
    }

    private void writeRuns(Chain chain, RangeEnvironment range) {
        chain.addOutput();
        RunWriter runs =
                new RunWriter(chain.task, (BucketOutput<?>) chain.links.getLast().operator, range);
        chain.addOperators(0, operators.size());
        chain.readRecords();
        chain.finishOperators(1);
        chain.currentName = chain.links.pop().name;
        runs.finishRange();
    }

    @SuppressWarnings("unchecked")
    private void runWithCut(Chain chain, @Nullable RangeEnvironment range, DivisionPlan plan) {
        TaskContext task = chain.task;
        Class<Object> cutType = (Class<Object>) plan.cutType();
        boolean isHead = Positions.isHead(task.getTask());
        if (range == null || isHead) {
            chain.addOutput();
            chain.addOperators(plan.cutIndex(), operators.size());
            Operator<Object> behindCut = chain.links.getFirst().operator;
            if (task.getPlanVersion() >= CutOperator.MIN_PLAN_VERSION
                    && behindCut.passesRecordsToJobCode()
                    && DeepCopiers.isCopyObservable(cutType)) {
                chain.addLink(
                        chain.currentName,
                        task.getSpecializer()
                                .createInstance(
                                        CutOperator.class,
                                        task,
                                        cutType,
                                        DeepCopiers.getCopier(cutType),
                                        behindCut));
            }
        } else {
            CutOperator.checkPlanVersion(task);
            chain.addLink(output.name(), new PieceOutput<>(task, range, cutType));
        }
        int laterCount = chain.links.size();
        chain.addOperators(0, plan.cutIndex());
        chain.readRecords();
        chain.finishOperators(laterCount);
        if (range == null) {
            return;
        }
        long endPosition = task.closeRange(range.getGate());
        if (isHead && endPosition != Positions.END) {
            task.checkFailure();
            CutOperator.checkPlanVersion(task);
            chain.links.getLast().operator.releaseMemory();
            StageReaders.readSegments(
                    task,
                    task.openPieces(task.awaitPieces(range)),
                    new PieceCodec<>(cutType),
                    null,
                    chain.links.getFirst().operator);
        }
    }

    void scanSource(TaskContext task) {
        try {
            reader.code().scanSource(task);
        } catch (Throwable cause) {
            task.recordOperatorFailure(reader.name(), null, cause);
        }
    }

    /** Runs the steps up to the gate, which leaves the number of its items in {@code task}. */
    void countPositions(TaskContext task, DivisionPlan plan) {
        Chain chain =
                new Chain(
                        task,
                        UnaryOperator.identity(),
                        new PositionGate(Positions.createRange(Positions.END, Positions.END)));
        chain.runSteps(
                () -> {
                    chain.addLink(
                            output.name(),
                            new Operator<>() {
                                @Override
                                public void emit(Object record) {
                                    throw new IllegalStateException("a record passed the gate");
                                }
                            });
                    if (plan.gate() == Gate.RECORDS) {
                        chain.addOrdinalGate();
                    }
                    chain.addOperators(0, plan.gateIndex() + (plan.gate() == Gate.BATCHES ? 1 : 0));
                    chain.readRecords();
                    chain.finishOperators(0);
                });
    }

    private record Link(String name, Operator<Object> operator) {}

    /** The operators of one attempt, which are created from the last to the first. */
    private final class Chain {
        final TaskContext task;
        final UnaryOperator<Operator<Object>> interceptOutput;
        final @Nullable PositionGate gate;
        final Deque<Link> links = new ArrayDeque<>();
        String currentName = output.name();

        Chain(
                TaskContext task,
                UnaryOperator<Operator<Object>> interceptOutput,
                @Nullable PositionGate gate) {
            this.task = task;
            this.interceptOutput = interceptOutput;
            this.gate = gate;
        }

        void runSteps(Runnable steps) {
            try {
                task.checkCancellation();
                steps.run();
            } catch (Throwable cause) {
                task.recordOperatorFailure(currentName, null, cause);
            }
        }

        void addLink(String name, Operator<Object> operator) {
            links.push(new Link(name, operator));
        }

        @SuppressWarnings("unchecked")
        void addOutput() {
            addLink(
                    output.name(),
                    (Operator<Object>)
                            output.code()
                                    .createOperator(
                                            output.createContext(
                                                    task, null, /* isBehindCut= */ true)));
            if (gate != null && links.getFirst().operator instanceof BucketOutput<?> buckets) {
                gate.setStepListener(buckets::endStep);
            }
        }

        @SuppressWarnings("unchecked")
        void addOperators(int firstIndex, int endIndex) {
            for (int index = endIndex - 1; index >= firstIndex; index--) {
                Step<OperatorFactory<?, ?>> step = operators.get(index);
                currentName = step.name();
                addLink(
                        step.name(),
                        ((OperatorFactory<Object, Object>) step.code())
                                .createOperator(
                                        step.createContext(
                                                task,
                                                findGate(Gate.BATCHES, index),
                                                division != null && index >= division.cutIndex()),
                                        interceptOutput.apply(links.getFirst().operator)));
                if (findGate(Gate.RECORDS, index) != null) {
                    addOrdinalGate();
                }
            }
        }

        void addOrdinalGate() {
            if (gate != null && division != null) {
                addLink(
                        currentName,
                        task.getSpecializer()
                                .createInstance(
                                        OrdinalGate.class,
                                        task,
                                        gate,
                                        division.digestedType(),
                                        links.getFirst().operator));
            }
        }

        private @Nullable PositionGate findGate(Gate kind, int operatorIndex) {
            return division != null
                            && division.gate() == kind
                            && division.gateIndex() == operatorIndex
                    ? gate
                    : null;
        }

        @SuppressWarnings("unchecked")
        void readRecords() {
            currentName = reader.name();
            OperatorContext context =
                    reader.createContext(
                            task,
                            division != null && division.isGateInReader() ? gate : null,
                            /* isBehindCut= */ false);
            Operator<Object> first = interceptOutput.apply(links.getFirst().operator);
            if (reader.code() instanceof FusedReader fused) {
                fused.readRecords(context, first, interceptOutput);
            } else {
                ((StageReader<Object>) reader.code()).readRecords(context, first);
            }
        }

        /** Ends the input of all operators but the last {@code remainingCount}. */
        void finishOperators(int remainingCount) {
            while (links.size() > remainingCount) {
                Link link = links.pop();
                currentName = link.name;
                link.operator.finishInput();
            }
        }
    }
}
