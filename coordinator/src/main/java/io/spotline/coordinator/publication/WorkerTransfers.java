package io.spotline.coordinator.publication;

import io.spotline.protocol.message.FileOrder;
import io.spotline.protocol.message.FileReply;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.storage.object.ContentDigests;
import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.FileTransfers;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.ValidatedUpload;
import io.spotline.storage.output.PartCopier;
import java.io.IOException;
import java.util.Optional;

/**
 * Has workers move the bytes of a job's files. Only a worker's success counts: the leader repeats
 * everything else, so that one broken machine fails no job.
 */
record WorkerTransfers(FileWorkers workers, ObjectStore store, JobDefinition job)
        implements FileTransfers {
    @Override
    public boolean hasDigest(ObjectInfo object, String expectedDigest) throws IOException {
        return (object.length() > PartCopier.MAX_SMALL_FILE_BYTES
                        && workers.runOrder(createOrder(object).setExpectedDigest(expectedDigest))
                                .filter(FileReply::getHasDigest)
                                .isPresent())
                || ContentDigests.hasDigest(store, object, expectedDigest);
    }

    @Override
    public CopyResult copyObject(ObjectInfo source, String uri) throws IOException {
        Optional<FileReply> reply =
                store.copiesOnServer(source.uri(), uri)
                        ? Optional.empty()
                        : workers.runOrder(createOrder(source).setCopyUri(uri));
        // A misconfigured worker can have written to another store.
        Optional<ObjectInfo> copy = reply.isEmpty() ? Optional.empty() : store.findObject(uri);
        if (copy.isEmpty()) {
            return store.copyObject(source, uri);
        }
        return new CopyResult(
                reply.get().getIsCreated(),
                copy.get().etag().equals(reply.get().getCopyEtag())
                        ? new ValidatedUpload(copy.get(), reply.get().getCopyDigest())
                        : null);
    }

    private FileOrder.Builder createOrder(ObjectInfo object) {
        return FileOrder.newBuilder()
                .setUri(object.uri())
                .setLength(object.length())
                .setEtag(object.etag())
                .setMarkedOutputUri(
                        StorageUris.isS3Uri(job.getOutputUri()) ? "" : job.getOutputUri())
                .setJobId(job.getJobId());
    }
}
