package io.spotline.storage.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reserves the destination of an export or upload for the selected outputs of one commit. */
public final class DestinationClaim {
    /** Hadoop and globs ignore a leading period. A glob refuses a claim without a manifest. */
    public static final String NAME = ".spotline-export";

    private static final Logger LOGGER = LoggerFactory.getLogger(DestinationClaim.class);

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
        Optional<ObjectInfo> object = store.findObject(prefix + NAME);
        if (object.isPresent() && isHeld()) {
            try {
                store.deleteVersion(object.get());
            } catch (StoreAccessDeniedException e) {
                LOGGER.warn(
                        "Cannot delete the upload's claim; allow s3:DeleteObject: {}",
                        e.getMessage());
            }
        }
    }
}
