package io.spotline.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.protocol.message.Release;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Identifies this build to other processes, and decides with which of them it can share a job. */
public final class Releases {
    /**
     * Increase this with each change to how a job is planned, partitioned or encoded, and to a
     * message or stored record that an earlier build must not ignore. It is also the format version
     * of all that a coordinator stores. Workers reach only the peers that their leader names, so
     * the peer protocol needs no check of its own.
     */
    public static final int PROTOCOL_VERSION = 6;

    public static final Release CURRENT =
            Release.newBuilder().setName(readName()).setProtocolVersion(PROTOCOL_VERSION).build();

    private Releases() {}

    public static boolean isCompatible(Release other) {
        return other.getProtocolVersion() == PROTOCOL_VERSION;
    }

    /** The roles, such as "the worker", name the other process and this one. */
    public static String formatMismatch(String otherRole, Release other, String ownRole) {
        return "%s has %s, but %s has %s; run the same release on all coordinators, workers and clients"
                .formatted(otherRole, formatRelease(other), ownRole, formatRelease(CURRENT));
    }

    /** Returns {@code release} with a name. Only release 0.1.0 sends none. */
    public static Release completeRelease(Release release) {
        return release.getProtocolVersion() == 0
                ? Release.newBuilder().setName("0.1.0").setProtocolVersion(1).build()
                : release;
    }

    private static String formatRelease(Release release) {
        return release.getProtocolVersion() == 0
                ? "release 0.1.0 (it sent no protocol version)"
                : "release %s (protocol version %d)"
                        .formatted(release.getName(), release.getProtocolVersion());
    }

    private static String readName() {
        try (InputStream input = Releases.class.getResourceAsStream("release.txt")) {
            return new String(Objects.requireNonNull(input).readAllBytes(), UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
