package io.spotline.worker.attempt;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.format.source.InputAnnotations;
import io.spotline.protocol.message.InputSplit;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.worker.store.StoreClient;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the annotations of S3 inputs as the names of empty objects under a job's {@code
 * checkpointUri}. A local input has none, because reading it again costs less than a request.
 */
record StoredAnnotations(StoreClient store, String checkpointUri) implements InputAnnotations {
    private static final Logger LOG = LoggerFactory.getLogger(StoredAnnotations.class);

    @Override
    public List<String> listAnnotations(InputSplit object, String group) throws IOException {
        if (!StorageUris.isS3Uri(object.getUri())) {
            return List.of();
        }
        try {

            return store
                    .callOnce(objects -> objects.listObjects(getGroupUri(object, group)))
                    .stream()
                    .map(entry -> StorageUris.getFileName(entry.uri()))
                    .toList();
        } catch (StorageException e) {
            LOG.debug("Cannot list the annotations of {}", object.getUri(), e);
            return List.of();
        }
    }

    @Override
    public void addAnnotation(InputSplit object, String group, String annotation)
            throws IOException {
        if (!StorageUris.isS3Uri(object.getUri())) {
            return;
        }
        String uri = getGroupUri(object, group) + annotation;
        try {
            store.callOnce(
                    objects -> {
                        objects.putBytes(uri, new byte[0]);
                        return uri;
                    });
        } catch (StorageException e) {
            LOG.debug("Cannot store the annotation {}", uri, e);
        }
    }

    private String getGroupUri(InputSplit object, String group) {
        byte[] hash =
                Hashing.xxh3_128()
                        .hashStream()
                        .putString(object.getUri())
                        .putString(object.getEtag())
                        .putString(group)
                        .get()
                        .toByteArray();
        return StorageUris.joinUri(
                checkpointUri, "input-annotations/" + HexFormat.of().formatHex(hash) + "/");
    }
}
