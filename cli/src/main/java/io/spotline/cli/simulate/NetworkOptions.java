package io.spotline.cli.simulate;

import static java.util.Objects.requireNonNullElse;

import io.spotline.cli.option.Converters.PositiveNumber;
import io.spotline.testbed.simulation.NetworkProfile;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A network preset, and the options that override its parameters. */
final class NetworkOptions {
    @Option(
            names = "--network",
            paramLabel = "datacenter|overlay",
            description =
                    "The preset of the network's costs and the workers' speeds. Default: datacenter.")
    private String presetName = "datacenter";

    @Option(
            names = "--link-bandwidth",
            paramLabel = "MB_PER_S",
            converter = PositiveNumber.class,
            description = "Per worker and direction. Default: from --network.")
    private @Nullable Double linkMegabytesPerSecond;

    @Option(
            names = "--copy-bandwidth",
            paramLabel = "MB_PER_S",
            converter = PositiveNumber.class,
            description = "The limit of peer copies per worker. Default: from --network.")
    private @Nullable Double copyMegabytesPerSecond;

    @Option(
            names = "--copy-cpu",
            paramLabel = "S_PER_GB",
            converter = PositiveNumber.class,
            description = "CPU seconds per copied GB. Default: from --network.")
    private @Nullable Double copyCpuSecondsPerGigabyte;

    @Option(
            names = "--fetch-cpu",
            paramLabel = "S_PER_GB",
            converter = PositiveNumber.class,
            description = "CPU seconds per fetched GB. Default: from --network.")
    private @Nullable Double fetchCpuSecondsPerGigabyte;

    @Option(
            names = "--request-cpu",
            paramLabel = "DURATION",
            description = "CPU time per request to a peer. Default: from --network.")
    private @Nullable Duration requestCpuTime;

    @Option(
            names = "--connection-cpu",
            paramLabel = "DURATION",
            description = "CPU time per new connection to a peer. Default: from --network.")
    private @Nullable Duration connectionCpuTime;

    @Option(
            names = "--speed-ratio",
            paramLabel = "RATIO",
            converter = PositiveNumber.class,
            description =
                    "The fastest worker's speed divided by the slowest one's. Default: from --network.")
    private @Nullable Double maxSpeedRatio;

    NetworkProfile createProfile() {
        NetworkProfile preset =
                switch (presetName) {
                    case "datacenter" -> NetworkProfile.DATACENTER;
                    case "overlay" -> NetworkProfile.OVERLAY;
                    default ->
                            throw new IllegalArgumentException(
                                    "--network=%s is unknown; expected datacenter or overlay"
                                            .formatted(presetName));
                };
        if (maxSpeedRatio != null && maxSpeedRatio < 1) {
            throw new IllegalArgumentException(
                    "--speed-ratio=%s must be at least 1".formatted(maxSpeedRatio));
        }
        return new NetworkProfile(
                linkMegabytesPerSecond == null
                        ? preset.linkBytesPerSecond()
                        : linkMegabytesPerSecond * 1e6,
                copyMegabytesPerSecond == null
                        ? preset.copyBytesPerSecond()
                        : copyMegabytesPerSecond * 1e6,
                copyCpuSecondsPerGigabyte == null
                        ? preset.copyCpuSecondsPerByte()
                        : copyCpuSecondsPerGigabyte / 1e9,
                fetchCpuSecondsPerGigabyte == null
                        ? preset.fetchCpuSecondsPerByte()
                        : fetchCpuSecondsPerGigabyte / 1e9,
                requestCpuTime == null
                        ? preset.requestCpuSeconds()
                        : ScenarioOptions.toSeconds(requestCpuTime),
                connectionCpuTime == null
                        ? preset.connectionCpuSeconds()
                        : ScenarioOptions.toSeconds(connectionCpuTime),
                requireNonNullElse(maxSpeedRatio, preset.maxSpeedRatio()));
    }
}
