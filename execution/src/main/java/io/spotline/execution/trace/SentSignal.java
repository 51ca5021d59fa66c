package io.spotline.execution.trace;

import org.jspecify.annotations.Nullable;

/**
 * A call of the kill family.
 *
 * @param target a thread, or a group as for {@code kill}, in the sender's PID namespace
 * @param isDescriptor whether {@code target} is a pidfd instead
 */
record SentSignal(int signal, int target, boolean isDescriptor) {
    /** Returns null for any other call. */
    static @Nullable SentSignal decodeCall(Registers call) {
        int target = (int) call.getArgument(0);
        return switch (call.getNumber()) {
            // kill, rt_sigqueueinfo and tkill
            case 62, 129, 200 -> new SentSignal((int) call.getArgument(1), target, false);
            // tgkill and rt_tgsigqueueinfo
            case 234, 297 -> new SentSignal((int) call.getArgument(2), target, false);
            // pidfd_send_signal
            case 424 -> new SentSignal((int) call.getArgument(1), target, true);
            default -> null;
        };
    }
}
