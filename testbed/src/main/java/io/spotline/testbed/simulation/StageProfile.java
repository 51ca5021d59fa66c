package io.spotline.testbed.simulation;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageInput;
import java.util.List;

/**
 * The size and cost of one stage. Byte counts and {@code computeSeconds} are sums over its tasks.
 *
 * @param sourceTaskCount the planned tasks of a source; other stages get the engine's layout
 * @param sourceBytes bytes read from the store's input
 * @param spread task times and partition sizes are uniform within this fraction of the value that
 *     follows from the task's input
 * @param slowestTaskFactor the minimum time of one of the tasks, relative to the mean
 */
public record StageProfile(
        String name,
        List<StageInput> inputs,
        OutputKind outputKind,
        int sourceTaskCount,
        double sourceBytes,
        double rawBytes,
        double storedBytes,
        double computeSeconds,
        double spread,
        double slowestTaskFactor,
        DivisionProfile division) {

    /** Creates a stage whose tasks are never divided. */
    StageProfile(
            String name,
            List<StageInput> inputs,
            OutputKind outputKind,
            int sourceTaskCount,
            double sourceBytes,
            double rawBytes,
            double storedBytes,
            double computeSeconds,
            double spread,
            double slowestTaskFactor) {
        this(
                name,
                inputs,
                outputKind,
                sourceTaskCount,
                sourceBytes,
                rawBytes,
                storedBytes,
                computeSeconds,
                spread,
                slowestTaskFactor,
                DivisionProfile.NONE);
    }

    StageProfile withDivision(DivisionProfile division) {
        return withWork(computeSeconds, division);
    }

    StageProfile scaleWork(double factor) {
        return readsOnlySummaries() ? this : withWork(factor * computeSeconds, division);
    }

    private StageProfile withWork(double computeSeconds, DivisionProfile division) {
        return new StageProfile(
                name,
                inputs,
                outputKind,
                sourceTaskCount,
                sourceBytes,
                rawBytes,
                storedBytes,
                computeSeconds,
                spread,
                slowestTaskFactor,
                division);
    }

    /** Returns whether no input determines the task count. */
    boolean isSource() {
        return inputs.stream().noneMatch(Positions::isMainInput);
    }

    /** Returns whether the stage reads only a fixed sample of each partition, as for a sort. */
    boolean readsOnlySummaries() {
        return !inputs.isEmpty()
                && inputs.stream()
                        .allMatch(input -> input.getKind() == InputKind.INPUT_KIND_SUMMARY);
    }

    boolean isSink() {
        return outputKind == OutputKind.OUTPUT_KIND_SINK;
    }

    Stage createStage() {
        Stage.Builder stage =
                Stage.newBuilder()
                        .setName(name)
                        .addOperatorNames(name)
                        .addAllInputs(inputs)
                        .setIsInBranch(name.contains(ScatterPlan.NAME_SEPARATOR))
                        .setOutputKind(outputKind)
                        .setDivision(division.kind());
        if (division.isDivisible() && outputKind == OutputKind.OUTPUT_KIND_SHUFFLED) {
            stage.setRunBoundaries(division.runBoundaries());
        }
        if (isSink()) {
            stage.setOutputName(ScatterPlan.getTemplateName(name)).setFileSuffix(".tsv");
        }
        if (isSource()) {
            Source.Builder source = stage.getSourceBuilder();
            long taskBytes = (long) (sourceBytes / sourceTaskCount);
            if (sourceBytes > 0) {
                source.setGlob("s3://input/" + name + "/*");
            }
            for (int taskIndex = 0; taskIndex < sourceTaskCount; taskIndex++) {
                SourceTask.Builder task = source.addTasksBuilder().setEstimatedBytes(taskBytes);
                if (sourceBytes > 0) {
                    task.addSplitsBuilder()
                            .setUri("s3://input/" + name + "/" + taskIndex)
                            .setObjectLength(taskBytes)
                            .setEndOffset(taskBytes);
                }
            }
        }
        return stage.build();
    }
}
