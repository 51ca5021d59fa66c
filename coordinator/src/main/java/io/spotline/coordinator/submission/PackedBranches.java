package io.spotline.coordinator.submission;

import com.google.common.io.ByteStreams;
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
    private static final long MAX_MEASURED_BYTES = 1 << 30;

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

    /** Adds the size of the branches to {@code memory} before it allocates them. */
    public static SubmitRequest unpackBranches(SubmitRequest request, ByteBudget.Reservation memory)
            throws RequestRefusedException {
        if (request.getPackedBranches().isEmpty()) {
            return request;
        }
        try (InputStream measuredInput = openBranches(request);
                InputStream input = openBranches(request)) {
            long branchBytes =
                    ByteStreams.exhaust(ByteStreams.limit(measuredInput, MAX_MEASURED_BYTES));
            PlanLimits.checkPlanBytes(
                    "the size of the branches in bytes"
                            + (branchBytes < MAX_MEASURED_BYTES ? "" : ", so far,"),
                    branchBytes);
            memory.addBytes(branchBytes);
            return request.toBuilder()
                    .clearPackedBranches()
                    .setGraph(
                            request.getGraph().toBuilder()
                                    .addAllBranches(StageGraph.parseFrom(input).getBranchesList()))
                    .build();
        } catch (RequestRefusedException e) {
            throw e;
        } catch (IOException e) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "packed_branches is invalid: " + e.getMessage());
        }
    }

    private static InputStream openBranches(SubmitRequest request) {
        return new InflaterInputStream(request.getPackedBranches().newInput());
    }
}
