package io.spotline.testbed.load;

import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.LogChunk;
import io.spotline.protocol.message.LogLine;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** A fleet of {@link ProtocolWorker}s in this process. */
public final class LoadGenerator implements AutoCloseable {
    private static final int THREAD_COUNT = 3;

    /** A range source of this many numbers times n squared has n tasks. */
    private static final long RANGE_COUNT_FACTOR = 4096;

    private static final int MIN_RANGE_TASK_COUNT = 1024;

    private final LoadRecorder recorder = new LoadRecorder();
    private final Transport transport;

    /**
     * Starts {@code workerCount} workers with one slot, whose tasks average {@code taskTime}, and
     * each send {@code logLineCount} lines.
     */
    public LoadGenerator(
            List<CoordinatorAddress> addresses,
            Credentials credentials,
            int workerCount,
            Duration taskTime,
            int logLineCount) {
        LogLine line =
                LogLine.newBuilder()
                        .setTimeMillis(System.currentTimeMillis())
                        .setSource("stdout")
                        .setText("x".repeat(40))
                        .build();
        LogChunk taskLog =
                LogChunk.newBuilder().addAllLines(Collections.nCopies(logLineCount, line)).build();
        transport = new Transport(credentials, "load", THREAD_COUNT);
        List<String> endpoints =
                addresses.stream().map(CoordinatorAddress::getWorkerEndpoint).toList();
        for (int workerId = 1; workerId <= workerCount; workerId++) {
            new ProtocolWorker(workerId, endpoints, transport, taskTime, taskLog, recorder)
                    .connectCoordinators();
        }
    }

    /**
     * Returns a chain of {@code stageCount} all-to-all stages and a sink. The workers never finish
     * the sink, so its lease marks the end of the load.
     */
    public static StageGraph createGraph(int stageCount, int taskCount) {
        long rangeCount =
                taskCount <= MIN_RANGE_TASK_COUNT
                        ? taskCount
                        : RANGE_COUNT_FACTOR * taskCount * taskCount;
        StageGraph.Builder graph =
                StageGraph.newBuilder().setPlanVersion(Releases.PROTOCOL_VERSION);
        for (int index = 0; index <= stageCount; index++) {
            Stage.Builder stage = graph.addStagesBuilder().setName("load-" + index);
            if (index == 0) {
                stage.setSource(Source.newBuilder().setRangeCount(rangeCount));
            } else {
                stage.addInputs(
                                StageInput.newBuilder()
                                        .setStageIndex(index - 1)
                                        .setKind(InputKind.INPUT_KIND_SHUFFLE))
                        .setDivision(DivisionKind.DIVISION_KIND_BY_KEY);
            }
            if (index < stageCount) {
                stage.setOutputKind(OutputKind.OUTPUT_KIND_SHUFFLED).setFixedTaskCount(taskCount);
            } else {
                stage.setOutputKind(OutputKind.OUTPUT_KIND_SINK).setOutputName("unwritten");
            }
        }
        return graph.build();
    }

    public LoadRecorder getRecorder() {
        return recorder;
    }

    @Override
    public void close() {
        transport.close();
    }
}
