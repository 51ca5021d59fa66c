package io.spotline.coordinator.publication;

import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.coordinator.tenure.Futures;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.ExportReport;
import io.spotline.protocol.message.ExportRequest;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.OutputFileList;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.output.OutputConflictException;
import io.spotline.storage.output.OutputExporter;
import io.spotline.storage.output.OutputReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Lists and exports the outputs of completed jobs, for the REST API. Thread-safe. */
public final class OutputService {
    private static final Duration EXPORT_REPLY_DELAY = Duration.ofSeconds(5);
    private static final int MAX_EXPORT_COUNT = 4;
    private static final int MAX_KEPT_EXPORT_COUNT = 16;

    private record ExportId(String jobId, ExportRequest request) {}

    private record Export(OutputExporter exporter, FutureTask<OutputExporter.Progress> result) {}

    private final Tenure leader;
    private final LeaderContext context;
    private final Map<ExportId, Export> exportsById = new HashMap<>();

    public OutputService(Tenure leader, LeaderContext context) {
        this.leader = leader;
        this.context = context;
    }

    /** An empty {@code outputName} selects all outputs. */
    public OutputFileList listFiles(JobReport job, String outputName) throws IOException {
        OutputManifest manifest =
                readManifest(job, outputName.isEmpty() ? List.of() : List.of(outputName));
        return describeFiles(context.store(), job.getOutputUri(), manifest);
    }

    public static OutputFileList describeFiles(
            ObjectStore store, String outputUri, OutputManifest manifest) throws IOException {
        Iterator<String> uris =
                new OutputReader(store).listFileUris(outputUri, manifest).iterator();
        OutputFileList.Builder list = OutputFileList.newBuilder();
        for (OutputManifest.Entry file : manifest.files()) {
            list.addFilesBuilder()
                    .setPath(file.path())
                    .setUri(uris.next())
                    .setLength((double) file.length());
        }
        return list.build();
    }

    /**
     * Starts the export unless it is running, and replies when it ends or after some seconds. Its
     * only state is at the destination, so the same request continues it under the next leader.
     */
    public ExportReport exportFiles(JobReport job, ExportRequest request)
            throws IOException, InterruptedException {
        OutputManifest manifest = readManifest(job, request.getOutputNamesList());
        ExportId id = new ExportId(job.getJobId(), request);
        while (true) {
            Export export = startExport(job, id, manifest);
            try {
                OutputExporter.Progress progress =
                        export.result().get(EXPORT_REPLY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
                removeExport(id, export);
                // The destination can have been deleted since the export ended.
                if (export.exporter().isComplete()) {
                    return describeExport(manifest, progress, true);
                }
            } catch (TimeoutException _) {
                leader.getAppender().confirmLeadership();
                Optional<OutputExporter.Progress> progress = export.exporter().findProgress();
                if (progress.isPresent()) {
                    return describeExport(manifest, progress.get(), false);
                }
            } catch (ExecutionException e) {
                removeExport(id, export);
                throw switch (e.getCause()) {
                    case OutputConflictException conflict ->
                            ErrorCode.OUTPUT_EXISTS.createException(
                                    String.valueOf(conflict.getMessage()));
                    case StorageException failure -> failure;
                    case InterruptedIOException _ -> Futures.createTenureEndedException();
                    case null, default -> new IOException(e);
                };
            }
        }
    }

    private synchronized void removeExport(ExportId id, Export export) {
        exportsById.remove(id, export);
    }

    /** An ended export stays until a request has received its result. */
    private synchronized Export startExport(JobReport job, ExportId id, OutputManifest manifest)
            throws RequestRefusedException {
        Export export = exportsById.get(id);
        if (export == null) {
            if (exportsById.size() >= MAX_KEPT_EXPORT_COUNT) {
                exportsById.values().removeIf(other -> other.result().isDone());
            }
            if (exportsById.values().stream().filter(other -> !other.result().isDone()).count()
                    == MAX_EXPORT_COUNT) {
                throw ErrorCode.LIMIT_EXCEEDED.createException(
                        "the leader runs at most " + MAX_EXPORT_COUNT + " exports at a time");
            }
            OutputExporter exporter =
                    createExporter(job, id.request().getDestinationUri(), manifest);
            export = new Export(exporter, new FutureTask<>(exporter::exportFiles));
            exportsById.put(id, export);
            leader.startTask(export.result()::run);
        }
        return export;
    }

    private OutputExporter createExporter(
            JobReport job, String destinationUri, OutputManifest manifest)
            throws RequestRefusedException {
        OutputExporter exporter;
        try {
            exporter =
                    new OutputExporter(
                            context.store(), job.getOutputUri(), manifest, destinationUri);
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_REQUEST.createException(String.valueOf(e.getMessage()));
        }
        String directoryUri = destinationUri.replaceFirst("/+$", "");
        if (context.layout().overlapsUri(directoryUri)
                || leader.getState().findOutputOwner(directoryUri).isPresent()) {
            throw ErrorCode.OUTPUT_RESERVED.createException(
                    "destination_uri="
                            + destinationUri
                            + " overlaps the cluster's own data or the output of an unfinished job");
        }
        return exporter;
    }

    private static ExportReport describeExport(
            OutputManifest manifest, OutputExporter.Progress progress, boolean isComplete) {
        return ExportReport.newBuilder()
                .setIsComplete(isComplete)
                .setFileCount(manifest.files().size())
                .setByteCount((double) manifest.sumLengths())
                .setPresentFileCount(progress.presentFileCount())
                .setPresentBytes((double) progress.presentBytes())
                .build();
    }

    private OutputManifest readManifest(JobReport job, List<String> outputNames)
            throws IOException {
        if (!job.getState().equals(JobStates.COMPLETED)) {
            throw ErrorCode.NOT_FOUND.createException(
                    "job " + job.getJobId() + " has no output: its state is " + job.getState());
        }
        try {
            return new OutputReader(context.store())
                    .readManifest(job.getOutputUri(), job.getJobId())
                    .selectOutputs(outputNames);
        } catch (IllegalArgumentException | ObjectNotFoundException e) {
            throw ErrorCode.NOT_FOUND.createException(String.valueOf(e.getMessage()));
        }
    }
}
