package io.spotline.cli.option;

import io.spotline.protocol.CoordinatorAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * What a coordinator or a worker needs to join a cluster. The getters enforce the presence of the
 * options, because picocli would also require them of {@code coordinator recover}.
 */
public final class MemberOptions {
    @Option(
            names = "--coordinators",
            paramLabel = "HOST:PORT,...",
            description = "The addresses of all coordinators. Required.")
    private @Nullable String coordinators;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "The bundle from 'spotline credentials create'. Required.")
    private @Nullable Path credentialsDirectory;

    @Option(
            names = "--data-directory",
            paramLabel = "DIR",
            description = "A directory on a local disk, for this process alone. Required.")
    private @Nullable Path dataDirectory;

    public List<CoordinatorAddress> getCoordinatorAddresses() {
        return CoordinatorAddress.parseAddresses(requireOption("--coordinators", coordinators));
    }

    public Path getCredentialsDirectory() {
        return requireOption("--credentials", credentialsDirectory);
    }

    public Path getDataDirectory() {
        return requireOption("--data-directory", dataDirectory);
    }

    public static <T> T requireOption(String name, @Nullable T value) {
        if (value == null) {
            throw new IllegalArgumentException("the option " + name + " is required");
        }
        return value;
    }
}
