package io.spotline.protocol;

import com.google.protobuf.ByteString;
import io.spotline.protocol.message.DependencySummary;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RejectedRecord;
import io.spotline.protocol.message.RejectsOutput;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.TsvColumns;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** Adds up counters and rejected records, and formats the rejects output. */
public final class SideOutputs {
    public static final int MAX_COUNTER_COUNT = 1000;

    /** Rejected records pass through the leader and its replicated log. */
    public static final int MAX_REJECTED_RECORD_COUNT = 10_000;

    public static final String REJECTS_FILE_SUFFIX = ".tsv";

    /** A stage with the sum over its tasks. */
    public record StageSum(int stageIndex, Stage stage, SideOutput sum) {}

    private SideOutputs() {}

    /** Returns whether the results of the job's tasks have a side output. */
    public static boolean isUsedBy(StageGraph graph) {
        return graph.getCounterNamesCount() > 0
                || graph.hasRejectsOutput()
                || graph.getHasCommands()
                || graph.getHasTsvColumns()
                || graph.getHasHeaderDefinitions();
    }

    /** Returns the sum of {@code parts}, which are in the order of their tasks and positions. */
    public static SideOutput sumParts(Iterable<SideOutput> parts) {
        Map<String, Long> counters = new TreeMap<>();
        List<RejectedRecord> records = new ArrayList<>();
        List<DependencySummary> summaries = new ArrayList<>();
        DefinitionSet definitions = new DefinitionSet();
        SideOutput.Builder sum = SideOutput.newBuilder();
        for (SideOutput part : parts) {
            if (part.hasTsvColumns()) {
                sum.setTsvColumns(mergeColumns(sum.getTsvColumns(), part.getTsvColumns()));
            }
            if (part.hasDependencies()) {
                summaries.add(part.getDependencies());
            }
            part.getCountersMap().forEach((name, value) -> counters.merge(name, value, Long::sum));
            records.addAll(part.getRejectedRecordsList());
            part.getHeaderDefinitionsList().forEach(definitions::addDefinition);
        }
        if (!summaries.isEmpty()) {
            sum.setDependencies(DependencyRecords.combineSummaries(summaries));
        }
        counters.values().removeIf(value -> value == 0);
        // How the two groups interleave depends on the task's ranges, but the order of each does
        // not.
        records.sort(Comparator.comparing(RejectedRecord::getIsBehindCut));
        return sum.putAllCounters(counters)
                .addAllRejectedRecords(records)
                .addAllHeaderDefinitions(definitions.listDefinitions())
                .build();
    }

    /**
     * Returns the columns of the TSV outputs that have an ambiguous value, by output name. A named
     * file's records are encoded, and so described, by an ancestor of its sink, so {@code
     * stageSums} must be in topological order.
     */
    public static Map<String, TsvColumns> describeTsvOutputs(
            StageGraph graph, List<StageSum> stageSums) {
        Map<String, TsvColumns> columnsByOutput = new TreeMap<>();
        // In a job of an earlier release, some parts may not have reported their columns.
        if (!graph.getHasTsvColumns()) {
            return columnsByOutput;
        }
        Map<Integer, TsvColumns> columnsByStage = new HashMap<>();
        for (StageSum stageSum : stageSums) {
            TsvColumns columns = stageSum.sum().getTsvColumns();
            for (StageInput input : stageSum.stage().getInputsList()) {
                columns =
                        mergeColumns(
                                columns,
                                columnsByStage.getOrDefault(input.getStageIndex(), columns));
            }
            columnsByStage.put(stageSum.stageIndex(), columns);
            if (stageSum.stage().getOutputKind() == OutputKind.OUTPUT_KIND_SINK) {
                columnsByOutput.merge(
                        stageSum.stage().getOutputName(), columns, SideOutputs::mergeColumns);
            }
        }
        columnsByOutput.values().removeIf(columns -> !columns.getHasAmbiguousValue());
        return columnsByOutput;
    }

    private static TsvColumns mergeColumns(TsvColumns first, TsvColumns second) {
        TsvColumns both = first.toBuilder().mergeFrom(second).build();
        return TsvColumns.newBuilder()
                .setHasAmbiguousValue(both.getHasAmbiguousValue())
                .setHasCsvRows(both.getHasCsvRows())
                .addAllPeriodColumns(new TreeSet<>(both.getPeriodColumnsList()))
                .addAllNullColumns(new TreeSet<>(both.getNullColumnsList()))
                .build();
    }

    /** Returns the content of the rejects output's file, from the sum of each stage. */
    public static ByteString formatRejects(List<SideOutput> stageSums) {
        StringBuilder text = new StringBuilder();
        for (SideOutput sum : stageSums) {
            for (RejectedRecord record : sum.getRejectedRecordsList()) {
                text.append(
                                String.join(
                                        "\t",
                                        record.getOperatorName(),
                                        record.getInput(),
                                        record.getReason(),
                                        record.getRecord()))
                        .append('\n');
            }
        }
        return ByteString.copyFromUtf8(text.toString());
    }

    /** Describes the failure that {@code record} causes as the first one beyond the limit. */
    public static Failure.Builder describeExcess(RejectedRecord record, RejectsOutput output) {
        return Failure.newBuilder()
                .setMessage(
                        "bad record %d exceeds maxCount=%d of allowBadRecords: %s"
                                .formatted(
                                        output.getMaxRecordCount() + 1,
                                        output.getMaxRecordCount(),
                                        record.getReason()))
                .setOperatorName(record.getOperatorName())
                .setInput(record.getInput() + ", record " + record.getRecord());
    }
}
