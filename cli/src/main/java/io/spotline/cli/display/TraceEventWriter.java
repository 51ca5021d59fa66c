package io.spotline.cli.display;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.stream.JsonWriter;
import io.spotline.protocol.message.AttemptReport;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageBreakdown;
import io.spotline.protocol.message.TimeBreakdown;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/**
 * Writes attempts and stages in the Trace Event format. Each worker is a process, and attempts that
 * overlap get separate threads. Times count from the job's submission.
 */
public final class TraceEventWriter implements Closeable {
    /** A process. {@code threadEndMicros} has the end of each thread's latest slice. */
    private record Track(int processId, List<Long> threadEndMicros) {
        /** Slices must be added in the order of their ends. */
        int allocateThread(long startMicros, long endMicros) {
            for (int index = 0; index < threadEndMicros.size(); index++) {
                if (threadEndMicros.get(index) <= startMicros) {
                    threadEndMicros.set(index, endMicros);
                    return index + 1;
                }
            }
            threadEndMicros.add(endMicros);
            return threadEndMicros.size();
        }
    }

    private final JsonWriter json;
    private final Map<String, Track> tracksByName = new HashMap<>();
    private final Track stageTrack;

    /** Compresses the file if its name ends with {@code .gz}. */
    public TraceEventWriter(Path path) throws IOException {
        OutputStream file = Files.newOutputStream(path);
        OutputStream stream = path.toString().endsWith(".gz") ? new GZIPOutputStream(file) : file;
        json = new JsonWriter(new BufferedWriter(new OutputStreamWriter(stream, UTF_8)));
        json.beginObject().name("traceEvents").beginArray();
        stageTrack = getTrack("stages");
    }

    private Track getTrack(String name) throws IOException {
        Track track = tracksByName.get(name);
        if (track == null) {
            track = new Track(tracksByName.size() + 1, new ArrayList<>());
            tracksByName.put(name, track);
            json.beginObject().name("ph").value("M").name("name").value("process_name");
            json.name("pid").value(track.processId());
            json.name("args").beginObject().name("name").value(name).endObject().endObject();
        }
        return track;
    }

    /** Writes one slice for the attempt, and inside it one for each phase. */
    public void writeAttempt(AttemptReport attempt) throws IOException {
        Track track = getTrack(attempt.getWorkerAddress() + " " + attempt.getWorkerId());
        long startMicros = toMicros(attempt.getLeaseSeconds());
        long endMicros = toMicros(attempt.getEndSeconds());
        int threadId = track.allocateThread(startMicros, endMicros);
        String name =
                "stage %d %s%s"
                        .formatted(
                                attempt.getStageIndex(),
                                attempt.getKind(),
                                attempt.getOutcome().equals("succeeded")
                                        ? ""
                                        : ", " + attempt.getOutcome());
        beginSlice("attempt", name, track, threadId, startMicros, endMicros);
        json.name("args").beginObject();
        json.name("attempt_id").value(attempt.getAttemptId());
        json.name("stage_index").value(attempt.getStageIndex());
        json.name("partition_index").value(attempt.getPartitionIndex());
        json.name("kind").value(attempt.getKind());
        json.name("outcome").value(attempt.getOutcome());
        json.name("lost_input_seconds").value(attempt.getLostInputSeconds());
        if (!attempt.getSlowHolderId().isEmpty()) {
            json.name("slow_holder_id").value(attempt.getSlowHolderId());
            json.name("slow_request_seconds").value(attempt.getSlowRequestSeconds());
        }
        json.endObject().endObject();

        // A phase that was not reached has the time 0, and so no slice.
        List<Map.Entry<String, Double>> phaseStarts =
                List.of(
                        Map.entry("after slot", attempt.getSlotEndSeconds()),
                        Map.entry("compute", attempt.getSlotStartSeconds()),
                        Map.entry("queued", attempt.getFetchEndSeconds()),
                        Map.entry("fetch", attempt.getLeaseSeconds()));
        long phaseEndMicros = endMicros;
        for (Map.Entry<String, Double> phase : phaseStarts) {
            long phaseStartMicros = toMicros(phase.getValue());
            if (phaseStartMicros >= startMicros && phaseStartMicros < phaseEndMicros) {
                beginSlice(
                        "phase", phase.getKey(), track, threadId, phaseStartMicros, phaseEndMicros);
                json.endObject();
                phaseEndMicros = phaseStartMicros;
            }
        }
    }

    public void writeStages(JobReport report) throws IOException {
        for (StageBreakdown stage : report.getBreakdown().getStagesList()) {
            TimeBreakdown times = stage.getTimes();
            long startMicros = toMicros(times.getStartSeconds());
            long endMicros = toMicros(times.getEndSeconds());
            int threadId = stageTrack.allocateThread(startMicros, endMicros);
            String name = BreakdownFormats.formatStageName(report, stage);
            beginSlice("stage", name, stageTrack, threadId, startMicros, endMicros);
            json.name("args").beginObject();
            for (BreakdownFormats.Cause cause : BreakdownFormats.CAUSES) {
                json.name(cause.name()).value(cause.getSeconds(times));
            }
            json.endObject().endObject();
        }
    }

    private void beginSlice(
            String category,
            String name,
            Track track,
            int threadId,
            long startMicros,
            long endMicros)
            throws IOException {
        json.beginObject().name("ph").value("X").name("cat").value(category);
        json.name("name").value(name).name("pid").value(track.processId());
        // Thread ids are unique across processes, as in an operating system.
        json.name("tid").value(track.processId() * 10_000L + threadId);
        json.name("ts").value(startMicros).name("dur").value(endMicros - startMicros);
    }

    private static long toMicros(double seconds) {
        return Math.round(seconds * 1e6);
    }

    @Override
    public void close() throws IOException {
        try (json) {
            json.endArray().endObject();
        }
    }
}
