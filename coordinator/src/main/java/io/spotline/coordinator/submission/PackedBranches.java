package io.spotline.coordinator.submission;

import com.google.protobuf.ByteString;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.SubmitRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Converts {@code SubmitRequest.packed_branches}. As JSON, 100,000 branches would exceed a request.
 */
public final class PackedBranches {
    private static final int MIN_BRANCH_COUNT = 1000;

    private PackedBranches() {}

    public static SubmitRequest packBranches(SubmitRequest request) throws IOException {
        if (request.getGraph().getBranchesCount() < MIN_BRANCH_COUNT) {
            return request;
        }
        ByteString.Output bytes = ByteString.newOutput();
        try (OutputStream output = new DeflaterOutputStream(bytes)) {
            StageGraph.newBuilder()
                    .addAllBranches(request.getGraph().getBranchesList())
                    .build()
                    .writeTo(output);
        }
        return request.toBuilder()
                .setGraph(request.getGraph().toBuilder().clearBranches())
                .setPackedBranches(bytes.toByteString())
                .build();
    }

    public static SubmitRequest unpackBranches(SubmitRequest request)
            throws RequestRefusedException {
        if (request.getPackedBranches().isEmpty()) {
            return request;
        }
        try (InputStream input = new InflaterInputStream(request.getPackedBranches().newInput())) {
            byte[] bytes = input.readNBytes(SizeLimits.MAX_PLAN_BYTES + 1);
            SizeLimits.checkLimit(
                    "the size of the branches in bytes, so far,",
                    bytes.length,
                    SizeLimits.MAX_PLAN_BYTES);
            return request.toBuilder()
                    .clearPackedBranches()
                    .setGraph(
                            request.getGraph().toBuilder()
                                    .addAllBranches(StageGraph.parseFrom(bytes).getBranchesList()))
                    .build();
        } catch (RequestRefusedException e) {
            throw e;
        } catch (IOException e) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "packed_branches is invalid: " + e.getMessage());
        }
    }
}
