package io.spotline.coordinator.submission;

import io.spotline.format.source.InputSplits;
import io.spotline.plan.GraphSources;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.StageGraph;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Finds at submission that a job is denied its data, before any machine is bought for it. */
public final class AccessProbes {
    private AccessProbes() {}

    /** {@code submission} has its pinned inputs. */
    public static void checkAccess(ObjectStore store, JobSubmitted submission) throws IOException {
        checkInputs(store, submission.getGraph());
        checkLocalInputs(submission.getGraph(), Files::isReadable);
        checkOutput(store, submission.getDefinition().getOutputUri());
    }

    /** Reads one byte from each bucket, because a listing needs other permissions. */
    private static void checkInputs(ObjectStore store, StageGraph graph) throws IOException {
        Map<String, InputSplit> splitsByBucket = new TreeMap<>();
        GraphSources.streamFiles(graph)
                .filter(split -> StorageUris.isS3Uri(split.getUri()) && split.getObjectLength() > 0)
                .forEach(
                        split ->
                                splitsByBucket.putIfAbsent(
                                        StorageUris.getBucket(split.getUri()), split));
        for (InputSplit split : splitsByBucket.values()) {
            try (InputStream input = store.openRange(InputSplits.convertToObject(split), 0, 1)) {
                var _ = input.readAllBytes();
            } catch (StoreAccessDeniedException exception) {
                throw ErrorCode.ACCESS_DENIED.createException(
                        "an input cannot be read: %s. It needs s3:GetObject and, if it is encrypted, kms:Decrypt"
                                .formatted(exception.getMessage()));
            }
        }
    }

    /** Each local file has permissions of its own. A task reports one that is absent. */
    static void checkLocalInputs(StageGraph graph, Predicate<Path> isReadable) throws IOException {
        for (String uri :
                GraphSources.streamFiles(graph).map(InputSplit::getUri).distinct().toList()) {
            if (!uri.isEmpty() && !StorageUris.isS3Uri(uri)) {
                Path file = StorageUris.getPath(uri);
                if (!isReadable.test(file) && Files.exists(file)) {
                    throw ErrorCode.ACCESS_DENIED.createException(
                            "input %s cannot be read: permission is denied to the cluster's user %s"
                                    .formatted(uri, System.getProperty("user.name")));
                }
            }
        }
    }

    private static void checkOutput(ObjectStore store, String outputUri) throws IOException {
        try {
            store.checkPutAccess(StorageUris.joinUri(outputUri, "_access-probe"));
        } catch (StoreAccessDeniedException exception) {
            throw ErrorCode.ACCESS_DENIED.createException(
                    "output %s cannot be written: %s. Check the bucket's policy and the permissions for its KMS key; SPOTLINE_S3_KMS_KEYS names a key that the policy requires"
                            .formatted(outputUri, exception.getMessage()));
        }
    }
}
