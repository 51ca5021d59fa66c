package io.spotline.cli.planner;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.execution.Secrets;
import io.spotline.protocol.message.PlanningError;
import io.spotline.protocol.message.PlanningError.Kind;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.transport.MessageCodec;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Replies to a worker's orders, one at a time, until the worker closes their stream. */
public final class PlannerServer {
    // bin/spotline moves the worker's pipes to these descriptors, which job code does not use.
    private static final String REPLY_PATH = "/proc/self/fd/3";
    private static final String ORDER_PATH = "/proc/self/fd/4";

    /** The rest of a message is for the reply's envelope. */
    private static final int MAX_REPLY_BYTES = MessageCodec.MAX_FRAME_BYTES - 1024;

    private static final int MAX_MESSAGE_LENGTH = 10_000;

    @FunctionalInterface
    public interface Planner {
        PlanningReply planOrder(PlanningOrder order, ObjectStore store) throws IOException;
    }

    private PlannerServer() {}

    /** Does not return. */
    public static void serveOrders(Planner planner) throws IOException {
        try (InputStream orders = new BufferedInputStream(new FileInputStream(ORDER_PATH));
                OutputStream replies = new BufferedOutputStream(new FileOutputStream(REPLY_PATH))) {
            Supplier<ObjectStore> store = Suppliers.memoize(ObjectStores::createDefault);
            // This thread keeps reading, so that a hanging definition does not outlive the worker.
            for (PlanningOrder next; (next = PlanningOrder.parseDelimitedFrom(orders)) != null; ) {
                PlanningOrder order = next;
                Thread.ofPlatform()
                        .name("planner")
                        .uncaughtExceptionHandler(PlannerServer::haltAfterFailure)
                        .start(() -> sendReply(planOrder(planner, order, store), replies));
            }
        }
        ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
        Runtime.getRuntime().halt(ExitCode.SUCCESS.getNumber());
    }

    private static void haltAfterFailure(Thread thread, Throwable failure) {
        try {
            System.err.println(thread.getName() + " failed: " + failure);
        } finally {
            Runtime.getRuntime().halt(ExitCode.ERROR.getNumber());
        }
    }

    private static void sendReply(PlanningReply reply, OutputStream replies) {
        try {
            synchronized (replies) {
                reply.writeDelimitedTo(replies);
                replies.flush();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static PlanningReply planOrder(
            Planner planner, PlanningOrder order, Supplier<ObjectStore> store) {
        try {
            PlanningReply reply = planner.planOrder(order, store.get());
            CommandException.checkLimit(
                    "the plan's size in bytes", reply.getSerializedSize(), MAX_REPLY_BYTES);
            return reply;
        } catch (IOException | RuntimeException e) {
            return PlanningReply.newBuilder().setError(describeFailure(e)).build();
        }
    }

    private static PlanningError describeFailure(Exception failure) {
        List<Throwable> causes = Throwables.getCausalChain(failure);
        Kind kind = Kind.KIND_REFUSED;
        if (causes.stream().anyMatch(StoreUnavailableException.class::isInstance)) {
            kind = Kind.KIND_STORE_UNREACHABLE;
        } else if (causes.stream().anyMatch(StoreAccessDeniedException.class::isInstance)) {
            kind = Kind.KIND_ACCESS_DENIED;
        }
        String message =
                switch (failure) {
                    case UncheckedIOException _ -> causes.get(1).getMessage();
                    case IOException _, IllegalArgumentException _ -> failure.getMessage();
                    default -> Throwables.getStackTraceAsString(failure);
                };
        return PlanningError.newBuilder()
                .setKind(kind)
                .setMessage(
                        Ascii.truncate(
                                Secrets.redactText(
                                        Objects.requireNonNullElseGet(message, failure::toString)),
                                MAX_MESSAGE_LENGTH,
                                "..."))
                .build();
    }
}
