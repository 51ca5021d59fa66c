package io.spotline.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;

/** Reserves the destination of an export or upload for the selected outputs of one commit. */
final class DestinationClaim {
    /** Hadoop and globs ignore a leading period. A glob refuses a claim without a manifest. */
    static final String NAME = ".spotline-export";

    private final ObjectStore store;
    private final String prefix;
    private final byte[] content;

    /** {@code prefix} ends in a slash. */
    DestinationClaim(ObjectStore store, String prefix, OutputManifest manifest) {
        this.store = store;
        this.prefix = prefix;
        content =
                ("job "
                                + manifest.jobId()
                                + "\ncommit "
                                + manifest.commitId()
                                + "\noutputs "
                                + String.join(" ", manifest.outputs())
                                + "\n")
                        .getBytes(UTF_8);
    }

    void acquireClaim() throws IOException {
        if (!store.putIfAbsent(prefix + NAME, content)) {
            throw new OutputConflictException(
                    prefix,
                    "it holds the export or upload of another job, or of other outputs; see "
                            + prefix
                            + NAME);
        }
    }

    boolean isHeld() throws IOException {
        try {
            return Arrays.equals(store.readBytes(prefix + NAME), content);
        } catch (ObjectNotFoundException _) {
            return false;
        }
    }

    void releaseClaim() throws IOException {
        if (isHeld()) {
            store.deleteObject(prefix + NAME);
        }
    }
}
