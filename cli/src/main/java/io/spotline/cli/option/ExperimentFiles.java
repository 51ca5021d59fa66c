package io.spotline.cli.option;

import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.spotline.cli.display.Formats;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.storage.object.LocalFiles;
import io.spotline.testbed.trace.Trace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The files that {@code demo} and {@code simulate} read and write. */
public final class ExperimentFiles {
    @Option(
            names = "--trace",
            paramLabel = "FILE|none",
            description = "The revocation trace. Default: a generated peak night.")
    private @Nullable String trace;

    @Option(names = "--report", paramLabel = "FILE", description = "Writes the report as JSON.")
    private @Nullable Path reportPath;

    @Mixin private HtmlReportOption htmlReport = new HtmlReportOption();

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Starts from the revocation statistics of earlier nights.")
    private @Nullable Path historyPath;

    @Option(
            names = "--save-history",
            paramLabel = "FILE",
            description = "Writes the revocation statistics after the job.")
    private @Nullable Path savedHistoryPath;

    public Optional<String> getTraceName() {
        return Optional.ofNullable(trace);
    }

    /** Returns empty if {@code --trace} is absent. */
    public Optional<Trace> readTrace() throws IOException {
        if (trace == null) {
            return Optional.empty();
        }
        return Optional.of(trace.equals("none") ? Trace.EMPTY : Trace.readTrace(Path.of(trace)));
    }

    public Optional<RevocationStatistics> readHistory() throws IOException {
        if (historyPath == null) {
            return Optional.empty();
        }
        return Optional.of(
                readMessage(historyPath, JsonFormat.parser(), RevocationStatistics.newBuilder())
                        .build());
    }

    /** Reads a report, without the fields that {@link #writeReport} adds. */
    public static JobReport readReport(Path path) throws IOException {
        return readMessage(
                        path, JsonFormat.parser().ignoringUnknownFields(), JobReport.newBuilder())
                .build();
    }

    /** Creates the directories of the files to write, so that a bad path fails before the run. */
    public void prepareOutputs() throws IOException {
        prepareOutput(reportPath);
        htmlReport.prepareOutput();
        prepareOutput(savedHistoryPath);
    }

    public static void prepareOutput(@Nullable Path path) throws IOException {
        if (path != null) {
            if (Files.isDirectory(path)) {
                throw new IllegalArgumentException(path + " is a directory; expected a file");
            }
            LocalFiles.createDirectories(LocalFiles.getParent(path.toAbsolutePath()));
        }
    }

    /**
     * Writes {@code report} together with the members of {@code extraFields}. The page shows the
     * label {@code origin}.
     */
    public void writeReport(JobReport report, JsonObject extraFields, String origin)
            throws IOException {
        htmlReport.writeReport(report, origin);
        if (reportPath != null) {
            JsonObject json = extraFields.deepCopy();
            JsonObject reportJson =
                    JsonParser.parseString(Formats.formatJson(report)).getAsJsonObject();
            json.asMap().putAll(reportJson.asMap());
            var gson = new GsonBuilder().setPrettyPrinting().disableHtmlEscaping().create();
            Files.writeString(reportPath, gson.toJson(json) + "\n");
        }
    }

    public boolean savesHistory() {
        return savedHistoryPath != null;
    }

    public void writeHistory(RevocationStatistics statistics) throws IOException {
        if (savedHistoryPath != null) {
            Files.writeString(savedHistoryPath, Formats.formatJson(statistics) + "\n");
        }
    }

    private static <B extends Message.Builder> B readMessage(
            Path path, JsonFormat.Parser parser, B builder) throws IOException {
        try {
            parser.merge(Files.readString(path), builder);
            return builder;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(
                    "%s is not a %s in JSON: %s"
                            .formatted(
                                    path,
                                    builder.getDescriptorForType().getName(),
                                    String.valueOf(e.getMessage()).lines().findFirst().orElse("")),
                    e);
        }
    }
}
