package io.spotline.plan;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rules for stages that run only if a table exceeds the broadcast limit; see plan.proto. */
public final class ConditionalStages {
    private ConditionalStages() {}

    public static boolean isConditional(Stage stage) {
        return endsInCondition(stage.getInputsList());
    }

    public static boolean endsInCondition(List<StageInput> inputs) {
        return !inputs.isEmpty() && inputs.getLast().getKind() == InputKind.INPUT_KIND_CONDITION;
    }

    /** Returns whether {@code stage} is skipped if its last input has {@code lastInputBytes}. */
    public static boolean isSkipped(Stage stage, long lastInputBytes) {
        return isConditional(stage)
                && !exceedsLimit(stage.getInputsList().getLast(), lastInputBytes);
    }

    /** Returns whether any task reads {@code input}, whose complete producer has {@code shape}. */
    public static boolean isRead(StageInput input, StageLayouts.InputShape shape) {
        return switch (input.getKind()) {
            case INPUT_KIND_CONDITION -> false;
            case INPUT_KIND_ADDRESSED -> shape.layout().getTaskCount() > 0;
            default -> !exceedsLimit(input, shape.rawBytes());
        };
    }

    private static boolean exceedsLimit(StageInput input, long rawBytes) {
        return input.hasBroadcastLimitBytes() && rawBytes > input.getBroadcastLimitBytes();
    }

    /**
     * Returns the stages of {@code graph} with unpacked tasks. A conditional stage's source gets
     * the tasks of the equal source of an unconditional stage, so a submission stores them once.
     */
    public static List<Stage> shareSourceTasks(StageGraph graph) {
        List<Stage> stages =
                graph.getStagesList().stream().map(ConditionalStages::unpackTasks).toList();
        Map<Source, Source> pinnedSources = new HashMap<>();
        for (Stage stage : stages) {
            if (stage.hasSource() && !isConditional(stage)) {
                pinnedSources.put(SourceTasks.removeTasks(stage.getSource()), stage.getSource());
            }
        }
        return stages.stream()
                .map(
                        stage -> {
                            if (!stage.hasSource() || !isConditional(stage)) {
                                return stage;
                            }
                            Source source =
                                    pinnedSources.get(SourceTasks.removeTasks(stage.getSource()));
                            if (source == null) {
                                throw new IllegalArgumentException(
                                        "no unconditional stage has the source of "
                                                + stage.getName());
                            }
                            return stage.toBuilder().setSource(source).build();
                        })
                .toList();
    }

    private static Stage unpackTasks(Stage stage) {
        return stage.getSource().hasPackedTasks()
                ? stage.toBuilder().setSource(SourceTasks.unpackTasks(stage.getSource())).build()
                : stage;
    }
}
