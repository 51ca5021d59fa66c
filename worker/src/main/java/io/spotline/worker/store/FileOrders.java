package io.spotline.worker.store;

import io.spotline.protocol.message.FileOrder;
import io.spotline.protocol.message.FileReply;
import io.spotline.storage.object.ContentDigests;
import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ValidatedUpload;
import io.spotline.storage.output.OutputMarker;
import java.io.IOException;

/** Reads and copies files for the leader. */
public final class FileOrders {
    private FileOrders() {}

    /** Blocks. The leader repeats a failed order elsewhere. */
    public static FileReply runOrder(StoreClient client, FileOrder order) {
        ObjectInfo object = new ObjectInfo(order.getUri(), order.getLength(), order.getEtag());
        FileReply.Builder reply = FileReply.newBuilder().setOrderId(order.getOrderId());
        try {
            if (order.hasExpectedDigest()) {
                String digest = order.getExpectedDigest();
                return reply.setHasDigest(
                                client.readPinned(
                                        store -> ContentDigests.hasDigest(store, object, digest)))
                        .build();
            }
            CopyResult result = client.callOnce(store -> copyObject(store, object, order));
            ValidatedUpload copy = result.validatedCopy();
            if (copy != null) {
                reply.setCopyEtag(copy.version().etag()).setCopyDigest(copy.digest());
            }
            return reply.setIsCreated(result.isCreated()).build();
        } catch (IOException e) {
            return reply.setError(e.toString()).build();
        }
    }

    private static CopyResult copyObject(ObjectStore store, ObjectInfo source, FileOrder order)
            throws IOException {
        return StoreClient.callChecked(
                store,
                () -> {
                    if (!order.getMarkedOutputUri().isEmpty()) {
                        new OutputMarker(order.getMarkedOutputUri(), order.getJobId())
                                .verifyMarker();
                    }
                },
                _ -> store.copyObject(source, order.getCopyUri()));
    }
}
