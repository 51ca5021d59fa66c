package io.spotline.cli.command;

import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.Converters;
import io.spotline.storage.s3.S3Config;
import io.spotline.testbed.store.StoreConfig;
import io.spotline.testbed.store.StoreServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "store",
        description = {
            "Runs a durable S3-compatible endpoint with bandwidth caps, in the foreground.",
            "Requests must be signed with $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY."
        })
final class StoreCommand implements Callable<Integer> {
    @Option(
            names = "--data-directory",
            paramLabel = "DIR",
            required = true,
            description = "Holds one subdirectory per bucket.")
    private Path dataDirectory = Path.of("");

    @Option(names = "--host", description = "The address to listen on. Default: 127.0.0.1.")
    private String host = "127.0.0.1";

    @Option(names = "--port", description = "Default: a free one.")
    private int port;

    @Option(names = "--bucket", paramLabel = "NAME", description = "Creates a bucket if absent.")
    private List<String> bucketNames = new ArrayList<>();

    @Option(
            names = "--serve",
            paramLabel = "BUCKET=DIR",
            description = "Serves an existing directory in place, read-only.")
    private Map<String, Path> servedDirectories = new LinkedHashMap<>();

    @Option(
            names = "--bandwidth",
            paramLabel = "[BUCKET,...=]MB_PER_S",
            description = "One cap that these buckets share, or else all other buckets.")
    private List<String> bandwidthCaps = new ArrayList<>();

    @Option(
            names = "--cap-owner",
            paramLabel = "URL",
            description =
                    "Another shard with the same --bandwidth options. All shards that name it share its caps.")
    private @Nullable URI capOwner;

    @Option(names = "--latency", paramLabel = "DURATION", description = "Added to each request.")
    private Duration latency = Duration.ZERO;

    @Option(
            names = "--request-log",
            paramLabel = "FILE",
            description = "Appends one JSON line per request.")
    private @Nullable Path requestLog;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var accessKey =
                new S3Config.AccessKey(
                        getVariable("AWS_ACCESS_KEY_ID"), getVariable("AWS_SECRET_ACCESS_KEY"));
        StoreConfig.Builder builder =
                StoreConfig.createBuilder(dataDirectory, accessKey)
                        .setAddress(host, port)
                        .setCapOwner(capOwner)
                        .setLatency(latency)
                        .setRequestLog(requestLog);
        bucketNames.forEach(builder::addBucket);
        servedDirectories.forEach(builder::mountDirectory);
        bandwidthCaps.forEach(cap -> addBandwidthCap(builder, cap));
        try (StoreServer server = StoreServer.start(builder.buildConfig())) {
            System.out.println("listening at " + server.getEndpoint());
            new CountDownLatch(1).await();
        }
        return ExitCode.SUCCESS.getNumber();
    }

    private static void addBandwidthCap(StoreConfig.Builder builder, String cap) {
        int separatorIndex = cap.indexOf('=');
        String[] cappedBuckets =
                separatorIndex < 0
                        ? new String[0]
                        : cap.substring(0, separatorIndex).split(",", -1);
        double megabytesPerSecond =
                new Converters.PositiveNumber().convert(cap.substring(separatorIndex + 1));
        builder.addBandwidthCap(megabytesPerSecond * 1e6, cappedBuckets);
    }

    private static String getVariable(String name) {
        String value = System.getenv().getOrDefault(name, "");
        if (value.isEmpty()) {
            throw new IllegalArgumentException("set " + name + ": the store accepts only that key");
        }
        return value;
    }
}
