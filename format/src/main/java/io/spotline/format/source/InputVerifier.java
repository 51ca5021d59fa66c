package io.spotline.format.source;

import io.spotline.api.MalformedRecordException;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.ContentDigests;
import java.io.IOException;
import java.io.InputStream;

/** Compares the files of committed outputs with the digests in their manifests. */
public final class InputVerifier {
    private InputVerifier() {}

    /**
     * Verifies the whole object of {@code split}, if that is its first split and {@code task}
     * covers the first position. A manifest has no digests of ranges, and a stage completes only
     * after such an attempt has succeeded.
     *
     * @param progressListener runs after each read, and can throw to cancel the verification
     */
    public static void verifySplit(
            InputSplit split,
            TaskSpec task,
            SourceEnvironment environment,
            Runnable progressListener)
            throws IOException {
        if (!split.getDigest().isEmpty()
                && split.getStartOffset() == 0
                && Positions.getLeasedRange(task).getFirst() == 0) {
            try (InputStream content =
                    SourceReader.openStoredBytes(
                            ObjectSplit.extendToWholeObject(split), environment)) {
                verifyContent(split, content, progressListener);
            }
        }
    }

    /**
     * Throws {@link MalformedRecordException} if {@code object} has a digest, and its stored {@code
     * content} has another.
     */
    public static void verifyContent(
            InputSplit object, InputStream content, Runnable progressListener) throws IOException {
        String expectedDigest = object.getDigest();
        if (expectedDigest.isEmpty()) {
            return;
        }
        String digest =
                ContentDigests.computeDigest(
                        content, expectedDigest, (_, _) -> progressListener.run());
        if (!digest.equals(expectedDigest)) {
            throw new MalformedRecordException(
                    "%s is damaged: it has digest=%s, but the manifest of its output has %s%s"
                            .formatted(
                                    object.getUri(),
                                    digest,
                                    expectedDigest,
                                    object.getLogicalUri().isEmpty()
                                            ? "; to use edited files, delete that "
                                                    + OutputLayout.MANIFEST_NAME
                                            : ""));
        }
    }
}
